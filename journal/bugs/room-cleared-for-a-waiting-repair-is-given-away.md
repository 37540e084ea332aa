# Room that is cleared for a waiting repair is given away

**Found by** an independent, model-run test of [the turns that waiting heaps take](../cost-of-waiting-repairs.md), which brought it in. 0.7.0 did not have it.

**How it showed.** A server died, and one large shard fitted on no other, in a pool where 80 other heaps only waited. The balancer cleared room for it, moved shards back into that room, and cleared it again. The repair took 9 to 54 s in place of 2.

**Cause.** The balancer takes the end of its moves to mean that the repair has had its chance. That was true while each sweep reviewed the heap, but its turn now came every 4 s.

**Fix.** A stranded heap takes no turns while room is being cleared.

**Test.** `WaitingHeaps.AreReviewedInEachSweepWhileRoomIsClearedForThem`, which fails without the fix. The script held twice on the fixed build, with a repair of 2 s.

**Cost.** For up to a minute from the start of each clearing, stranded heaps cost the leader what they did before there were turns.
