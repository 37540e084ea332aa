# Lost shard keeps tombstones and fills the pool

**Found by** an independent, model-run test of replication.

**How it showed.** Two servers die together, and some shards of a heap are lost. The program goes on making and erasing
keys, with at most 2 MB live. The lost shards' new members take those writes but never forget a tombstone, so they fill
up for good, and every heap in the pool gets PoolFull.

**Cause**, with lines as in 0.3.0: src/server/replica/shard_copy.cpp:70 forgets tombstones only in a settled shard,
which a lost one never becomes.

**Fix.** Tombstones now have [a bound](tombstones-stall-repair-and-saves.md), so other heaps keep their room. They cannot
simply go, since a copy that returns would bring back what they erased. So a member of a lost shard that reaches the bound
tells the leader. If only servers that are proved gone could complete the shard, the leader drops its old copies
from the record. Members forget tombstones in a lost shard with no copy to pull from.

**Test.** `Bound.ALostShardSaysWhenTombstonesChokeItAndForgetsThemOnceNoCopyCanReturn` and
`Failure.ALostShardsOldCopiesAreGivenUpOnlyWhenItHasNoRoomForTombstones`.

**Cost.** Under a leader of 0.3, or while [a forgotten server may return](lost-shard-gives-up-a-forgotten-copy.md), the shard's erasures wait instead.

**Tried and failed.** Dropping the spans of dead servers as soon as a shard was lost. That broke the catalog's rule against
dropping a shard's earliest writes, and would have made every mistaken proof final.
