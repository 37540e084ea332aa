# Waiting for a loan gave PoolFull

**Found by** `BorrowedRoom.ServesTheJournalsOfSeveralHeapsInTurn`, under ThreadSanitizer on a loaded machine.

**How it showed.** Six heaps changed groups in a full pool that could lend for one at a time. One got `PoolFull`.

**Cause.** A heap could not tell a loan that would never fit from one that had to wait for another heap's. So it asked again for 3 s and then gave up. A loan went to whoever asked first, and after 2 s all the waiters asked so often that each could get a part.

**Fix.** A loan is marked as one. Each server keeps a line, lends all or nothing, and tells a waiter how many are ahead. Owners borrow in the order of the servers' IDs, so they cannot wait in a circle. A wait ends only if the line stands still for the heap's timeout, and then in `Unavailable`.

**Test.** `LoansInTurn.*`.

**Cost.** A loan takes a round trip for each server, and not one for all. Not measured. A heap that cannot give back a loan that it already has does not wait in line, and still gets `PoolFull` after 3 s. So does any heap on servers of 0.5.0.

**Weighed, and not built.** More patience would only move the limit, and delay a true `PoolFull`. A new kind of request would make a server of 0.5.0 hang up, and its greeting does not show its release.
