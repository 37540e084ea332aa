# Guesses take every fetch while a shard is silent

**Found by** a model-run program that read only objects of sound shards, with two of three servers paused.

**How it showed.** Its reads stalled for most of `HeapOptions::timeout`.

**Cause.** Some of the neighbours that its misses brought along, and of its streams' next objects, lay in the silent shards. Nobody waits for a guess, so they piled up until the runtime had no fetch left.

**Fix.** A guess never takes one of the 64 fetches that each heap has in reserve.

**Considered.** Stopping guesses while many reads wait on streams. A read may stay on datagrams for a second, which is time enough to take them all.

**Test.** `StalledShard.GuessesThatWaitForItLeaveFetchesForOtherShards`.
