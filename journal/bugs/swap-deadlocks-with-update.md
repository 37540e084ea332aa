# A swap deadlocked with an update

**Found by** an independent, model-run test of the client library.

**How it showed.** `swap(a[last], b[0])` beside an `a[last].update()` whose callback read `b` hung both threads.

**Cause.** The atomic swap waited for the lock on one sequence's newest elements while it held the other's chunk.

**Fix.** It only tries that lock. If it is taken, the swap lets go of everything, waits, and starts over.

**Test.** `SwapBesideUpdateTest.HoldsNothingWhileItWaitsForANewestElement`.

**Cost.** None.

**Tried and failed.** Three tests that only slept passed without the fix, since the swap waited at an earlier step. It
took a pause point.
