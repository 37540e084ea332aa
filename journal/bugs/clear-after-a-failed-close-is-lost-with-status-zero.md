# A clear after a failed close is lost, with status 0

**Found by** an independent, model-run test of the library.

**How it showed.** `close()` throws in an outage. The program later flushes, clears a `Vector`, and ends in a second outage. The clear is lost, with no message.

**Cause.** A failed close excuses the exit until the heap is used again. That was told by the count of accesses, and a sequence's clear makes none.

**Fix.** A failed close leaves [the gate](../one-gate.md) in a stage that the next change of any kind ends.

**Test.** `LastFlush.OfAnExitIsExcusedByAFailedCloseOnlyUntilTheNextChange`.

**Cost.** None.

**Tried and failed.** [Counting each kind of call as an access](clear-after-failed-close-exits-zero.md), which missed this one.
