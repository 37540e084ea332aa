# Rows dropped from a join are never freed

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** Drops from a join's result free nothing, and the pool fills.

**Cause.** The join kept a snapshot of its result, which counted as a running query.

**Fix.** Only the joins that wait for it hold that snapshot. A retry after a failure to take it no longer runs the join again.

**Test.** `DropRowsTest.AJoinKeepsDroppedRowsOnlyForJoinsThatWaitForIt`.

**Cost.** A join with a side that another thread is running waits for that.

**Tried and failed.** Nothing.
