# An exit hid a failed task or a dropped call

**Found by** an independent, model-run test of the library.

**How it showed.** `exit(0)` gave status 0, though a live `TaskGroup` held a `PoolFull`, or a dropped `loop.call` had not run.

**Cause.** Only destructors reported those, and `exit` runs none for locals.

**Fix.** Both are counted for the exit, as dropped writes are. A call that has begun counts no more than a running thread does.

**Test.** `UnseenFailureTest.OneThatATaskGroupStillHoldsFailsTheExit` and `ADroppedCallThatHasNotBegunFailsTheExit`.

**Cost.** Such programs now exit with 74.

**Tried and failed.** Nothing.
