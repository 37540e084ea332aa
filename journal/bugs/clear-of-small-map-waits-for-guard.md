# Clear of small map waits for guard

**Found by** an independent, model-run test of the runtime.

**How it showed.** clear() of a resident map of under 4,096 entries waits, with no timeout, until another thread's read
guard ends. With 10,000 entries it returns at once. So a holder that waits for the clearing thread deadlocks, but only
while the map is small.

**Cause**, with lines as in 0.3.0: src/runtime/heap/space_clear.cpp:36 chooses erase_each, which write-locks every key.

**Fix.** `clear` has one meaning at any size: all entries go at one instant. It is a drop, or, where a small resident
map can be locked whole with no wait, an erasure of all under the `ChangeGate`. Neither waits for a guard.

**Test.** `ClearAtAnySizeTest.ALaterWriteIsKeptThoughItsThreadHasAReadGuardFromBefore`, which hung with 100 entries.

**Cost.** As for clear-under-own-read-guard-throws-midway.

**Tried and failed.** Nothing.
