# Query of a map sees half a group

**Found by** an independent, model-run test of the library's calls.

**How it showed.** Beside transfers in groups, a sum over the accounts gave totals that they never had.

**Cause.** The query saved the map once, and read shard after shard while later groups were saved.

**Fix.** Groups leave their old values with running queries, which use them in place of the newer ones. Both sides of a join of maps start at one instant.

**Test.** `OneStateTest.AQueryOfAMapSeesNoPartOfALaterGroup`, and the three after it.

**Cost.** A query fetches the shards that groups change meanwhile, and throws if it has too much to remember. `call_agent` without keys throws beside such a group.

**Tried and failed.** Making groups wait for the query gave right totals, but stopped local groups in an outage and could
deadlock. See [the decision](../queries-beside-groups.md).
