# The leader proposes to drop a needed copy

**Found by** the simulator: `farheap-sim --forgets --absences --seed 9301840 --disks --accepts-losses`. It has not been shown on
real processes.

**How it showed.** Rarely, after forgets, power cuts and `accept-loss`, the leader logs `internal error: ... cannot spare its
copy`. The copy is kept, but the shard's repair may be held up.

**Cause.** One review dropped a spare copy, and then found a member complete from its own spans. With a member that serves, a new leader must have it walked before any copy goes. So the whole draft was refused, each time.

**Fix.** The member is completed in the next review instead.

**Test.** `OneReview.DraftsNothingThatIsRefusedWhenACopyGoesAsAMemberProvesComplete`.

**Cost.** 250 ms, in that case.

**Tried and failed.** Nothing.
