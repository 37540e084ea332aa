# Reading a map filled the pool for writers

**Found by** an independent, model-run test of the fixes to disks, CSV and queries.

**How it showed.** One thread read a map of 60% of the pool with `for_each_batch`, and another heap's puts threw `PoolFull`. 0.5.0 held.

**Cause.** So that groups would not wait for its callback, a query first copied the rows into the pool.

**Fix.** That change is [undone](../queries-beside-groups.md), and the script holds.

**Test.** None of its own. The code that copied is gone.

**Cost.** A query of a map can again [see a part of a group](query-of-a-map-sees-half-a-group.md).

**Tried and failed.** Nothing.
