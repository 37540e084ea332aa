# Large shards do not fit after a racks loss

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** The room for large shards allows for a server's loss, and not for a rack's.

**Cause.** Large shards were packed, on paper, without the largest server and not the largest domain.

**Fix.** They are packed without the largest domain whenever the pool keeps room for its loss.

**Test.** `LargeShards.AreRepairedAfterTheLossOfARack`.

**Cost.** A heap with large shards can get `PoolFull` sooner.

**Tried and failed.** Nothing.
