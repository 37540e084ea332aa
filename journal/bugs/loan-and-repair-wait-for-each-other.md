# A loan and a repair wait for each other

**Open.** Found by an independent, model-run test of [paid writes](../paid-writes.md).

**How it shows.** Three servers of 24 MiB are full, and one dies while a group of 1.2 MB is being saved. About 40 shards stay degraded, and the heap's flushes
throw `Unavailable`. With the group saved first, the same repair takes a second. Once a server joins, the repair ends and the group is whole.

**Cause.** A full pool lends a journal the room that it keeps for repairs. The journal is erased only when all its shards have saved, and a degraded
shard saves only once it is repaired. One small borrower beside a large heap escaped, probably because its shards were repaired first. Of three, one stalled.

**Why it stays open.** Each survivor held 3 MB of unspent loan, but by arithmetic a repair that ignored it would still lack the room of the journal itself.
The pool must keep room for loans apart from that for repairs. A sort borrows in the same way, and was not tried.

**Test.** `BorrowedRoom.KnownBugLeavesARepairNoRoom`.
