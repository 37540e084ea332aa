# A stop and a merge undid each other for ever

**Found by** the simulator: `farheap-sim --seed 225 --forgets --absences --disks`, on the code of 0.6.0. It was not shown on real processes.

**How it showed.** A server with a disk never stopped, and one shard got five records a second.

**Cause.** The server was a filling member of a shard whose lost copies had returned, and the only other server had an old copy. To admit that one, the leader had the complete member pull its copy first.
That made the member incomplete, so the leaver lost its leave to go, and the merge was called off. The member was then complete again. Each turn also restarted the leaver's fill.

**Fix.** No merge is ordered for a member that only waits to stop. Its fill ends and settles the shard, or it goes after 15 s, and the merge then follows.

**Test.** `OneReview.OrdersNoMergeForAMemberThatWaitsToStop`. The seed passes on that code with this change alone.
