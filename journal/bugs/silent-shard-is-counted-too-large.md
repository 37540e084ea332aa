# A silent shard was counted too large

**Found by** a model-run review of [the change that counts such shards](silent-shards-room-is-sold-again.md), before its release.

**How it showed.**

- A repair had copied most of a shard when its source fell silent. Another heap then got `PoolFull`, though the pool, or the tenant's quota, had room.
- A heap had one value of 3 MiB, and two servers that lacked it were silent. Under a new leader, its tenant got `Unavailable` with under half of its quota used.

**Cause.**

- What the new member had copied counted twice, and as certain.
- Each shard of unknown size was taken to be as large as the one with that value. 0.4.0 guessed so for the pool's limit, and stalled alike on real processes.

**Fix.** The part that may count twice is doubtful, like a guess: it is not sold, but an allocation that lacks only that room waits. A guess is at most
twice the mean of the known shards.

**Test.** `PausedRepair.*` and `Credit.OneLargeValueIsNotTakenToLieInEachSilentShard`. All three pass without the reviewed change, and fail with it alone.

**Cost.** In the first case 0.4.0 granted the allocation, which now waits for the source. If the silent shards hold more than twice their share,
the pool or the tenant can pass its limit by the difference.

**Not built.** Subtracting what the member held when its source fell silent. That includes the writes that only it took in the last moments, so their room would be sold twice.
