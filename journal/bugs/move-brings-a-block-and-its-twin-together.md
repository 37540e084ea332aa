# A move brings a block and its twin onto the same two servers

**Found by** a slow run of `LossInRearrange.TakesOnlyTheLostChunksOfPackedElements`, which was [changed and then restored](../changed-tests.md#twins-that-a-move-brought-together).

**How it shows.** Shards move while a `sort` or `rearrange` runs, and then two servers die together. Elements whose own chunks are sound throw `DataLost`, and so does every change but `clear()`.

**Cause.** A twin's shard is chosen once, when the copy is armed. The leader knows nothing of twins.

**Fix.** In part. A twin goes to its shard's fixed partner, and `Placer` keeps partners on different pairs.

| Placement | Rule |
|---|---|
| A new heap | Partners start apart, unless one pair has over half of the shards. |
| Gathering, and evening out | Never join partners. Evening out first moves those that share a pair, which parts them all when a pool of two with even shards grows. |
| Widening, and relieving a crowded server | Join them only after the other moves have left the server crowded. |
| A drain or a repair | Prefers a target that keeps them apart to a narrow heap, but not to another domain or to room. |
| Clearing room for a stranded repair | Ignores partners. |

**Still open.** A drain or a repair with one suitable target must take it. Partners then share a pair until later moves happen to part them, and a twin that is written meanwhile goes to another shard, of which the leader knows nothing.
The same holds for an odd last shard, which has no partner. Writing a twin again after a move has not been tried, and would leave the time between a crash and the next opening.

**Tried and left out.** [Moves made only to part partners](../parting-partners.patch), in any heap that is calm and settled. The coordinator's and the simulator's tests passed, and so did 2,400 seeds. But the test below still showed the bug in 4 of 24 runs, which is no better than before.
That was not traced. The likely reason is that the loss comes between two rounds of evening out, before those moves begin. In a pool that is drained to two servers, no placement can help at all.

**Test.** `Partners.*` and `PartnersInAPool.*`. Those of drains, repairs and widening failed before.
`MovesInRearrange.KnownBugLeaveABlockAndItsTwinOnTwoServers` drains a pool down to two servers and lets it grow again. It shows the bug in 1 run of 8, down from 4 of 5, and is skipped otherwise.
