# A count that waited for a silent shard held up all saving

**Found by** a model-run reading of the code.

**How it showed.** In a heap that used groups, `size()` waited for a shard whose servers were paused, and no eviction to a sound shard ended meanwhile.

**Cause.** So as to see no part of a group, every count stopped the outbox until all shards had answered.

**Fix.** A count first runs beside the outbox, and stands if no batch of groups was sent meanwhile. Only otherwise is it repeated with the outbox stopped,
and by then every shard has just answered.

**Test.** `Groups.ACountThatWaitsForASilentShardHoldsUpNoOthersSaves`.

**Cost.** A count beside busy groups takes one more round trip. A shard that falls silent between the two holds up saving once, for up to the timeout.

**Tried and failed.** Nothing.
