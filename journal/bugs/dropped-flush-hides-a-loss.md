# A flush that nobody awaited hid a loss

**Found by** a model's reading of `Loop::flush`.

**How it showed.** A flush's operation was destroyed untaken, as when a client hangs up. Its `DataLost` went with it, and the next
flush succeeded, so the program never heard that writes had gone to a lost shard.

**Cause.** A loss is reported once, and counted as told when the flush's task threw.

**Fix.** The task runs under `ErrorsUnheard`. A loss or a `Fenced` counts as told when the program takes the error.

**Test.** `LoopTest.AFlushWhoseErrorNobodyTakesLeavesALossForTheNextToReport`.

**Cost.** Each flush that begins before the error is taken reports it too.

**Tried and failed.** Nothing.
