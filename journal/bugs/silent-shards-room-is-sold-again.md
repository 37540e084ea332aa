# The room of a silent shard was sold again

**Found by** `Simulator.FullPool`, once a change to the pool's start had shifted its schedules. Seed 38 ended 107 KB over a limit of 1,966 KB.

**How it showed.** A shard's only whole copy was on a silent server, and the owner went on buying room. When the server returned, the pool
held more than its limit. Nothing was lost, but a repair had less room.

**Wrong guess.** It looked like [claimed credit](claimed-credit-passes-the-limit.md). But in seed 38 the leader itself sold the room: a trace of its
sums showed nothing pending while a silent server held 882 KB.

**Cause.** There were two gaps.

- A new leader guessed the size of a silent *member's* shards. Once it had ousted that member, the guess went too.
- A filling member was expected to end at the size of the largest copy. So each new write that it took lowered what was pending, where it should have raised it.

**Fix.** One rule, in `SilentShards`: a shard whose earliest writes lie only on silent servers counts at its last known size, on top of what
its members hold, until those servers are proved dead or forgotten. A leader that has heard no size guesses one. Quotas follow the same rule.

**Test.** `SilentShard.*`, under a pause and a firewall, with the same leader and a new one. Without the fix the pool ends up to 26% over its limit.

**Cost.** What a member had copied before its source fell silent counts twice. A guess is the heap's largest known shard, up to twice their mean, so it usually holds back too much.
An allocation that lacks only that room [waits](silent-shard-is-counted-too-large.md).

**Tried and failed.** Counting lost shards too. A new leader has no proof of old deaths, so it held room for them for good
(`Credit.ALostShardTakesNoRoomUnderANewLeader`). A forgotten server that returns after all can therefore [take the pool past its limit](forgotten-server-returns-to-a-full-pool.md).

**Not built.** Sizes in etcd would spare a new leader the guess. They would cost a write whenever a heap grows, and be stale after
a restore of etcd, which came just before the overrun in each of the three seeds that failed.
