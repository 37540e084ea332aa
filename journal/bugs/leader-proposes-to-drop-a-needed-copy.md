# The leader proposes to drop a needed copy

**Found by** the simulator: `farheap-sim --forgets --absences --seed 9301840 --disks --accepts-losses`. It has not been shown on
real processes.

**How it showed.** Rarely, after forgets, power cuts and `accept-loss`, the leader logs `internal error: ... cannot spare its
copy`. The copy is kept, but the shard's repair may be held up.

**Cause.** Not traced. Some path asks for a change that [the judge of copies](../one-judge-of-copies.md) refuses.

**Fix.** None: it is open.

**Test.** `Simulator.KnownBugLeaderProposesToDropANeededCopy`, which is skipped if the seed does not show it.

**Tried and failed.** No fix has been tried.
