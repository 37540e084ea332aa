# A loan and a repair wait for each other

**Found by** an independent, model-run test of [paid writes](../paid-writes.md).

**How it shows.** Three servers of 24 MiB are full, and one dies while a group of 1.2 MB is being saved. About 40 shards stay degraded, and the heap's flushes
throw `Unavailable`. With the group saved first, the same repair takes a second. Once a server joins, the repair ends and the group is whole.

**Cause.** A full pool lends a journal the room that it keeps for repairs. The survivors' data and credit then reach their capacity, and the repair stops.
The journal is erased only when all its shards have saved, and some cannot, because the leader sees no server with room to be their second member.

**Fix.** A server reports a loan as credit, however it is spent, and credit does not keep the leader from choosing a replacement. A fill leaves half of the loan's size unused, for the borrower's
overwrites in the copies that are being filled. So the group is saved, the loan comes back, and the repair ends.

**Test.** `BorrowedRoom.LeavesARepairItsRoom`, which stalled in 23 of 24 runs.

**Cost.** While a loan lasts, the status shows less used and more credit. The journal of a borrower that has crashed is no loan, and can still hold up a repair, as `Credit.KnownBugACrashedBorrowersWritesHoldUpARepair` shows. It cannot be dropped, since half of its group may be saved. A sort was not tried.

**Weighed, and not built.** The largest journal takes 24 MiB, with its twin, its shares and their second copies, and the eighth covers that only on servers of 192 MiB.
Keeping it apart would halve a pool of three 24 MiB servers. Lending only the eighth would refuse the large groups that a full pool now takes, and needs a new request, since a server
cannot tell a loan from the claim that follows a moved shard. A smaller journal would need a new format.
