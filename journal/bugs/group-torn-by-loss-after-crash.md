# A group was torn if its journal's shard was lost after a crash

**Found by** a model-run reading of the code.

**How it showed.** An owner crashed while it saved a group, two servers died, and the next owner did not finish the group in the sound shards.

**Cause.** Each piece of the journal lay in one shard, and a journal counts only if it is whole.

**Fix.** Each piece has a twin in a shard on other servers: on two others where the heap has four. Recovery already looked in every shard.

Three or four deaths could still take a piece with its twin. So once the journal is saved, each shard also gets its own share of it, with
the list of shards that get one. If every sound shard on that list has its share, they are all finished. If one lacks it, no copy was sent.
A heap whose shards all lie on the same servers has only [empty shares](group-from-two-servers-torn-after-they-spread.md).

**Test.** `LostSettings.AGroupIsFinishedThoughAShardWithItsJournalIsLostAfterTheCrash`, `GroupJournalTest.*` and
`OutboxGroupsTest.AGroupIsWholeInTheSoundShardsWhicheverAreLost`.

**Cost.** A group's bytes are sent four times instead of twice, in four round trips instead of three. The journal takes three times the room,
which stalled groups of 4 MB in a full pool of 32 MiB servers. So a batch now ends before a group that would take it past 4 MiB
(`FullPool.TakesTheLargestGroupsOneAfterAnother`).

**Tried and failed.** Sending the shares with the journal, to save the round trip, was rejected. A crash could then leave all the sound shares
and no whole journal, and two forgotten servers would return without their part.

## Lost shards that come back

If a piece was lost with its twin, forgotten servers could still return without their part of the group. The next owner cannot write it,
since the values were only on those servers. It cannot leave their shares in force either, since those would undo its own later writes.
So [the heap does not open](../groups-in-doubt.md) until they return or an operator gives them up (`GroupInDoubt.*`).

The copies also need up to 24 MiB of the repair headroom, where 0.3.0 needed 16. A full pool of smaller servers stalls on the largest groups
(`FullPool.KnownBugTakesTheLargestGroupsOnTheSmallestServers`). Leaving the copies out there would bring the loss back.
