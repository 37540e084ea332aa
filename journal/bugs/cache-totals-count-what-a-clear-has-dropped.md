# A cache's totals counted what a running `clear` had dropped

**Found by** the [program simulator](../program-simulator.md), in about one seed of 1,000.

**How it showed.** No fault is needed. While another thread was in `clear()`, every key was a miss, and yet `empty()` was false and
`size()` gave a number that the cache had never had.

**Cause.** `clear` takes effect at its cut-off, and then sweeps the entries out of the totals one by one. The totals waited only for
a sweep that had been left to the background.

**Fix.** A reader of the totals finishes the sweep of any clear that has taken effect, and reads again if another began meanwhile.

**Test.** `CacheLimitsTest.TheTotalsLeaveOutWhatARunningClearHasDropped`.

**Cost.** Four loads for each total. Beside a clear, `empty()` may wait for the pool.

**Tried and failed.** Nothing. Waiting for the clearing thread instead would hang a caller that it is waiting for.
