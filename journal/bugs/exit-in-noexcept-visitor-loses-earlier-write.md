# An exit in a noexcept visitor loses an earlier write

**Found by** an independent, model-run test of how programs end.

**How it showed.** A put returns. Later a pipeline's `noexcept` update of that key calls `exit(0)`. The put is lost, and the status is 74.

**Cause.** The old value was copied only for an update that may throw, so the exit had to leave the object out.

**Fix.** Every update's old value is copied.

**Test.** `PipelineEndingTest.AnExitInANoexceptVisitorDoesTheSame`. It used to require the loss.

**Cost.** One copy of the value for each `noexcept` update. Not measured.

**Tried and failed.** Nothing.
