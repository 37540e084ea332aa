# `~Pipeline` hid failed updates

**Found by** an independent, model-run test of a service's life from start to exit.

**How it showed.** 0 of 100 deposits were made during an outage, and the flush, the close and the exit all succeeded.

**Cause.** The destructor took the finished batches and dropped their errors. It also forgot batches whose tasks had ended with their thread.

**Fix.** It reports each batch with an update that was not made. [The decision](../unseen-failures.md) has the rule.

**Test.** `UnseenFailureTest.AnEndedPipelineReportsAFailedUpdate`.

**Cost.** None on a running pipeline.

**Tried and failed.** Nothing.
