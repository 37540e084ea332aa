# Clear of small map waits for guard

**Found by** an independent, model-run test of the runtime.

**How it showed.** clear() of a resident map of under 4,096 entries waits, with no timeout, until another thread's read
guard ends. With 10,000 entries it returns at once. So a holder that waits for the clearing thread deadlocks, but only
while the map is small.

**Cause**, with lines as in 0.3.0: src/runtime/heap/space_clear.cpp:36 chooses erase_each, which write-locks every key.

**Fix.** None yet.

**Test.** `tests/known_bugs/clear-of-small-map-waits-for-guard`, which is expected to fail.
