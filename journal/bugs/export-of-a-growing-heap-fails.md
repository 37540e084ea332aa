# Export of a growing heap fails

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A program adds keys during an export to a pipe. With no fault, and no server over 45% full, the leader moves both copies of a shard, and the export fails.

**Cause.** Widener::tick and Widener::widen (src/coordinator/balance/widener.cpp:46, 157) never look at `heap.readers`, as balancer.cpp:194 and gatherer.cpp:54 do. Moving at most one copy of each shard would have kept the snapshot.

**Fix.** The leader notes which servers held each shard when reading began. Every move that can wait asks `can_spare`, which keeps the last of those. The balancer of crowded servers and the mover of hot shards had the same mistake. Drains, repairs and a server that is about to be full still come first.

A copy that started again inherited that note, though its servers had all gone, and so had no guard. The leader now notes such a shard afresh.

**Test.** `Widening.LeavesEachShardACopyWith*`.

**Cost.** During a copy, a growing heap spreads only one copy of each shard early. A new leader starts its note afresh, so a change of leader in mid-copy can still lose the snapshot (`Widening.KnownBugANewLeader*`). A record does not say which member is the older, so a fix needs the reader to name its servers, in a new message.

**Tried and failed.** Weighed only: with no widening at all during a copy, the owner could get `PoolFull`.
