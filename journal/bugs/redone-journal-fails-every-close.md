# A redone journal failed every close

**Found by** an independent, model-run test of the mirrors and twins.

**How it showed.** After a crash in a group and a lost shard, each program that only opened and closed the heap got `DataLost`.

**Cause.** The journal's writes to the lost shard counted as the new owner's.

**Fix.** They count as the earlier owner's, as levelling's do.

**Test.** `LostSettings.AGroupIsFinishedThoughAShardWithItsJournalIsLostAfterTheCrash`, whose flush must no longer throw.

**Cost.** None.

**Tried and failed.** Nothing.
