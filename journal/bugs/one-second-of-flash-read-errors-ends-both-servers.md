# One second of read errors ended both servers

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** Reads failed for a second on two drives of an idle pool. Both servers exited, and the shards that they shared were lost.

**Cause,** from reading. The scrubber met 32 failed stretches within that second, and a worker then exited without asking anyone.

**Fix.** The exit is gone. A drive that goes on failing is reported, by [the rule](../drive-errors.md).

**Test.** `Flash.ADriveThatGivesNothingIsReportedForAsLongAsThatLasts`, and `FailedFlash.*`.

**Cost.** A dead drive's copies are replaced 5 s later than before. The heartbeat has one more field.
