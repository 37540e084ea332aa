# A group was torn if its journal's shard was lost after a crash

**Found by** a model-run reading of the code.

**How it showed.** An owner crashed while it saved a group, two servers died, and the next owner did not finish the group in the sound shards.

**Cause.** Each piece of the journal lay in one shard, and a journal counts only if it is whole.

**Fix.** Each piece has a twin in a shard on other servers: on two others where the heap has four. Recovery already looked in every shard.

**Test.** `LostSettings.AGroupIsFinishedThoughAShardWithItsJournalIsLostAfterTheCrash` and `GroupJournalTest.*`.

**Cost.** A group's bytes are sent three times instead of twice, and the journal takes twice the room.

**Tried and failed.** The loss of all three or four servers of a piece and its twin still tears the group (`KnownBugOfGroupJournal.*`).
Keeping each shard's part of the journal in that shard would survive any loss, but tears the group when forgotten servers return. Only a copy
on every pair of servers survives both, which would send a group up to 17 times.
