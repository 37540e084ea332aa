# Groups were torn once the journal's shard was lost

**Found by** an independent, model-run test of recorded histories.

**How it showed.** In a heap with a lost shard, a crash left part of a group that had written only to sound shards.

**Cause.** The journal's pieces had fixed keys. One in a lost shard was written, and could never be read back.

**Fix.** Such a piece goes to the next sound shard, and recovery looks there. If a shard turns out to be lost while the journal is
on its way, it is written again before any copy is sent. 0.3.0 overlooks it, so it [is void](journal-twin-undoes-writes-of-old-release.md) once that has opened the heap.

**Test.** `LostSettings.TheJournalOfGroupsKeepsOutOfLostShards`.

**Cost.** Opening a heap that has used groups and lost a shard takes a read for each shard.

**Tried and failed.** Nothing. [A loss after the crash](group-torn-by-loss-after-crash.md) is another bug.
