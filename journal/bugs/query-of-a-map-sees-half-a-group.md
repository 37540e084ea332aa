# Query of a map sees half a group

**Found by** an independent, model-run test of the library's calls.

**How it showed.** Beside transfers in groups, a sum over the accounts gave totals that they never had.

**Cause.** The query saved the map once, and read shard after shard while later groups were saved.

**Fix.** None: it is open. It needs agents that read at a snapshot on the servers.

**Test.** `OneStateTest.KnownBugAQueryOfAMapSeesAPartOfAGroup`, which passes while the bug shows.

**Cost.** None.

**Tried and failed.** Making groups wait for the query gave right totals, but stopped local groups in an outage and could
deadlock. See [the decision](../queries-beside-groups.md).
