# Query stops local groups while the pool is down

**Found by** an independent, model-run test of the fixes to queries. No release had it.

**How it showed.** With the servers paused and a sum over a map begun, groups on its local keys waited out the outage.

**Cause.** Groups waited for the query, which waited for the pool.

**Fix.** Groups no longer wait for queries. See [the decision](../queries-beside-groups.md).

**Test.** `OneStateTest.AGroupDoesNotWaitForAQueryThatWaitsForThePool`.

**Cost.** [A query can see half a group](query-of-a-map-sees-half-a-group.md), as in 0.5.0.

**Tried and failed.** Nothing.
