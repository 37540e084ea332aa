# First group deadlocks with a query's callback

**Found by** an independent, model-run test of the fixes to queries. No release had it.

**How it showed.** A `for_each_batch` waited for a worker's group, which threw `Unavailable` on a healthy pool.

**Cause.** Groups waited for the query, which copied its rows before calling back only if the heap had run a group.

**Fix.** Groups no longer wait for queries. See [the decision](../queries-beside-groups.md).

**Test.** `OneStateTest.ACallbackMayWaitForTheHeapsFirstGroup`.

**Cost.** [A query can see half a group](query-of-a-map-sees-half-a-group.md), as in 0.5.0.

**Tried and failed.** Nothing.
