# Size waits for guard on other map

**Found by** an independent, model-run test of the runtime.

**How it showed.** After any Ptr::free, size() of one map (and likewise a loop) waits for another thread's write guard
on a DIFFERENT map, and at the timeout throws Unavailable, which blames a healthy pool. The program never calls flush().

**Cause**, with lines as in 0.3.0: the free starts a barrier of the whole heap by itself (Barrier::tick), which waits
for the guard, and rounds go one at a time (src/runtime/write_back/barrier.cpp:101), so the map's own round queues
behind it.

**Fix.** A caller that saves one container now copies its listed keys, and waits, in its own task. Only a pass over all
dirty memory goes to the barrier's task, which runs such passes while it waits for a guard. A wait that times out on a
guard says so.

**Test.** `Waits.ACountPassesAFlushThatWaitsForAGuardOnAnotherMap`.

**Cost.** None.

**Tried and failed.** Running the whole of a container's round inside the waiting barrier was rejected: a guard on that
container would then have held up a flush that did not need it.
