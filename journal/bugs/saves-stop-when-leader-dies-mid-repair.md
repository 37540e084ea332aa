# Saves stopped when the leader died mid repair

**Found by** reading the fix of [saves-stop-when-leader-dies-mid-move](saves-stop-when-leader-dies-mid-move.md).

**How it showed.** A paused server was replaced while a program's link to the coordinator was out, and the
coordinator died before the repair ended. No flush ended until a coordinator led again.

**Cause.** Servers handed over no record that kept an ousted copy, since the leader grows such a copy's span over the
epochs that it has not sent to the owner.

**Fix.** The leader says in each record whether it counts it as sent, and servers hand those over. It does so whenever the
owner has a link to it or to a server that it hears. When an owner comes back into sight, it makes a new record.

**Test.** `MissedRepair.*` in the simulator.

**Cost.** One bit of a record's random ID.

**Tried and failed.** Handing over every record was ruled out on reading, for the reason below.

## Why it is a limit of the promises

An owner that had no connection to any node when the record was made, and returns only after the last coordinator has died, still
waits for a leader. Nothing is lost. `MissedRepair.DelaysTheSavesOfAnOwnerThatNobodySawUntilACoordinatorLeads` checks that.
0.4.0 promised those saves, so `MissedRepair.KnownBugStopsTheSavesOfAnOwnerThatNobodySaw` keeps it on record as an open bug.

To the leader, that owner looks just like one that has crashed. Either it may save without a leader, or the leader may conclude that it
has saved nothing, and both together would pass a stale copy off as whole. That conclusion is what saves a crashed owner's shard if both
members die before they have vouched for the ousted copy. So ending the stall would widen
[a loss](whole-copy-is-not-used-after-its-owner-ends.md).
