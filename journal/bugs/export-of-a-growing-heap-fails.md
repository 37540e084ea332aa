# Export of a growing heap fails

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A program adds keys during an export to a pipe. With no fault, and no server over 45% full, the leader moves both copies of a shard, and the export fails.

**Cause.** Widener::tick and Widener::widen (src/coordinator/balance/widener.cpp:46, 157) never look at `heap.readers`, as balancer.cpp:194 and gatherer.cpp:54 do. Moving at most one copy of each shard would have kept the snapshot.

**Fix.** The leader notes which servers held each shard when reading began. Every move that can wait asks `can_spare`, which keeps the last of those. The balancer of crowded servers and the mover of hot shards had the same mistake. Drains, repairs and a server that is about to be full still come first.

A copy that started again inherited that note, though its servers had all gone, and so had no guard. The leader now notes such a shard afresh.

**Test.** `Widening.LeavesEachShardACopyWith*`.

**Cost.** During a copy, a growing heap spreads only one copy of each shard early.

**Tried and failed.** Weighed only: with no widening at all during a copy, the owner could get `PoolFull`.

## The leader guessed who had the snapshot

**How it showed.** `farheap-sim --seed 619540020 --full-pool --clones --absences` on 0.6.0: a snapshot of a healthy pool failed. A new leader could lose one in the same way.

**Cause.** In that seed one server answered the freeze too late, so shard 54's snapshot was on the other alone. 21 ms after the snapshot was taken, the leader began to move that copy, believing that both members had it. A new leader made the same guess of members that had joined since.

**Fix.** The reader names its servers in `StillReading`, and the leader keeps that for each reader. No move that can wait begins between a reader's `FindHeap` and its first word, or in a leader's first 3 s.
A reader whose only answer for a shard comes from a move's leaver tries once more. For a reader of 0.6 the leader still guesses.

**Test.** `Widening.LeavesTheOneCopyThatAnsweredTheFreezeInTime` and `ANewLeaderLeavesEachShardACopyWithTheSnapshot`. In the second, the shards that lost their snapshot fell from 34 of 64 to 3 with the names alone, and to none with the new leader's wait.
The reader's second try is `SnapshotInAMove.*`.

**Cost.** About 1 KB a second from each reader, and evening out starts 3 s later under a new leader.
