# Size waits for guard on other map

**Found by** an independent, model-run test of the runtime.

**How it showed.** After any Ptr::free, size() of one map (and likewise a loop) waits for another thread's write guard
on a DIFFERENT map, and at the timeout throws Unavailable, which blames a healthy pool. The program never calls flush().

**Cause**, with lines as in 0.3.0: the free starts a barrier of the whole heap by itself (Barrier::tick), which waits
for the guard, and rounds go one at a time (src/runtime/write_back/barrier.cpp:101), so the map's own round queues
behind it.

**Fix.** None yet.

**Test.** `tests/known_bugs/size-waits-for-guard-on-other-map`, which is expected to fail.
