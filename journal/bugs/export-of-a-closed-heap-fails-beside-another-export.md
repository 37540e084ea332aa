# Export of a closed heap fails beside another export

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** Another tenant's export runs out of room for old values. The export of a closed heap, which borrows nothing, fails with `PoolFull` too.

**Cause,** from reading. SnapshotReaders::tick (src/server/replica/snapshot_readers.cpp:99-107) ends readers in the order that they connected until the server's total is low enough, whatever each has borrowed. So the longest export always goes first.

**Fix.** None yet. One to try: Count what each snapshot has borrowed, and end the largest.

**Test.** `tests/known_bugs/export-of-a-closed-heap-fails-beside-another-export`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
