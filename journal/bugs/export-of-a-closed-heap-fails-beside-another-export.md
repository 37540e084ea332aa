# Export of a closed heap fails beside another export

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** Another tenant's export runs out of room for old values. The export of a closed heap, which borrows nothing, fails with `PoolFull` too.

**Cause.** SnapshotReaders::tick (src/server/replica/snapshot_readers.cpp:99-107) ends readers in the order that they connected until the server's total is low enough, whatever each has borrowed. So the longest export always goes first.

**Fix.** A server counts what each snapshot has borrowed (`Borrowers`). When it needs room, only the largest ends.

**Test.** `Snapshot.ThatHasBorrowedNothingOutlastsOneThatHasBorrowedTooMuch`.

**Cost.** A spin lock for each old value that a snapshot keeps. It was not timed.

**Tried and failed.** Nothing else was tried.
