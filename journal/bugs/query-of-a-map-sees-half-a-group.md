# Query of a map sees half a group

**Found by** an independent, model-run test of the library's calls.

**How it showed.** Beside transfers in groups, a sum over the accounts gave totals that they never had.

**Cause.** The query saved the map once, and read shard after shard while later groups were saved.

**Fix.** Groups that change the map wait for the query. See [the decision](../queries-beside-groups.md).

**Test.** `OneStateTest.AGroupWaitsForAQueryOfItsMap`, `AGroupThatCannotWaitFailsTheQuery` and
`ACallbackNeitherHoldsUpGroupsNorSeesThem`.

**Cost.** Such a group is delayed by the length of the query. Not measured.

**Tried and failed.** Nothing.
