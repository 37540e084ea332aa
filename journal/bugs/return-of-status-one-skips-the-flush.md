# A return of status 1 skips the flush

**Found by** an independent, model-run test of how programs end.

**How it showed.** An importer keeps its `Heap` in a singleton, stores 999 rows and returns 1 from `main`. No row is saved, and nothing is printed.

**Cause.** The exit handler took any status but 0 for a crash.

**Fix.** It flushes whatever the status is.

**Test.** `LastFlush.OfAnExitIsMadeWhateverTheStatus`.

**Cost.** A failing exit waits for its flush, and in an outage for the timeout. `_exit` does not.

**Tried and failed.** Nothing.
