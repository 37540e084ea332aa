# Commands succeeded though their answer could not be written

**Found by** an independent, model-run test, as a lead from reading the code.

**How it showed.** `farheap status --json >/dev/full` and `heap list --json` exited with 0.

**Cause.** A short answer stayed in the buffer until `exit`, which reports no error.

**Fix.** Every command flushes its output before it returns, and fails with status 3 if it cannot.

**Test.** `FullOutput.ACommandWhoseAnswerCannotBeWrittenFails`.

**Cost.** None.

**Tried and failed.** Nothing.
