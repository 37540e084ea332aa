# Pipeline update waits for own read guard

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** One thread updates a key through its pipeline under its own `find()`. It waits out the timeout, and fails. The guide says that they "mix freely".

**Cause.** A visit has a table of pins of its own (src/runtime/pipeline/errands.cpp), or a task's (stragglers.cpp), so it takes its starter's guard for another holder's, and nothing sees the cycle.

**Fix.** `wait` throws `UsageError` once every visit that is left waits for one of the caller's guards. The batch stays in progress.

**Test.** `SelfWaitTest.APipelineDoesNotWaitForItsCallersGuard`.

**Cost.** None while visits move.

**Tried and failed.** Nothing.
