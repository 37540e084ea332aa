# A loan and a repair wait for each other

**Open.** Found by an independent, model-run test of [paid writes](../paid-writes.md).

**How it shows.** Three servers of 24 MiB are full, and one dies while a group of 1.2 MB is being saved. About 40 shards stay degraded, and the heap's flushes
throw `Unavailable`. With the group saved first, the same repair takes a second. Once a server joins, the repair ends and the group is whole.

**Cause.** A full pool lends a journal the room that it keeps for repairs. The survivors' data and credit then reach their capacity, and the repair stops.
The journal is erased only when all its shards have saved, and some cannot, probably because no server has room to be their second member.

**Why it stays open.** Each survivor held 3 MB of unspent loan, but by arithmetic a repair that ignored it would still lack the room of the journal itself.
The pool must keep room for loans apart from that for repairs. A sort borrows in the same way, and was not tried.

**Test.** `BorrowedRoom.KnownBugLeavesARepairNoRoom`. A group of 1.2 MB stalled in 5 of 9 runs, and the test's 2.8 MB in 23 of 24. What decides that was not found,
so a run with no stall is skipped, after the check of recovery.

**Weighed, and not built.** The largest journal takes 24 MiB, with its twin, its shares and their second copies, and the eighth covers that only on servers of 192 MiB.
Keeping it apart would halve a pool of three 24 MiB servers. Lending only the eighth would refuse the large groups that a full pool now takes, and needs a new request, since a server
cannot tell a loan from the claim that follows a moved shard. A smaller journal would need a new format.
