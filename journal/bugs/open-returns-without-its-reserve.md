# An open returned without its reserve

**Found by** `WaitingWrite.ShowsNoReaderWhatItHasHalfWritten`, which failed once in CI, and in 4 of 240 runs on crowded cores.

**How it showed.** The pool was paused just after an open. A guarded write that a reader waited for threw after 450 ms, though the reserve should have covered it.

**Cause.** An open waited for the first grant only of servers that it had already asked. A heap that was closed cleanly opens before all its connections are made, so one server had sold it nothing.

**Fix.** It waits for every server that is not yet overdue, but not past its own deadline. The test is unchanged, and passed 600 runs of 600.

**Test.** `Credit.AnOpenHasItsReserveOnAServerThatIsSlowToConnect`.

**Cost.** An open can take 250 ms longer if one of its servers is dead and has not been replaced.
