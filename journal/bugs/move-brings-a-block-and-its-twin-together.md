# A move brings a block and its twin onto the same two servers

**Found by** a slow run of `LossInRearrange.TakesOnlyTheLostChunksOfPackedElements`, which was [changed and then restored](../changed-tests.md#twins-that-a-move-brought-together).

**How it shows.** Shards move while a `sort` or `rearrange` runs, and then two servers die together. Elements whose own chunks are sound throw `DataLost`, and so does every change but `clear()`.

**Cause.** A twin's shard is chosen once, when the copy is armed. The leader knows nothing of twins.

**Fix.** In part. A twin now goes to its shard's fixed partner, and evening out keeps partners on different pairs (`EveningOutKeepsPartnersOnDifferentPairs`). That was the case that the slow run met.
A drain or a repair can leave only one pair, and a crowded server comes first. Gathering and widening do not check, and partners that already share a pair are no help. For those, nothing has been tried. While the copy is armed, the owner could write a twin again whenever a new record has put it beside its block. That would leave the time between a crash and the next opening.

**Test.** `MovesInRearrange.KnownBugLeaveABlockAndItsTwinOnTwoServers`, which is expected to fail. It showed the bug in 4 runs of 5, and is skipped otherwise.
