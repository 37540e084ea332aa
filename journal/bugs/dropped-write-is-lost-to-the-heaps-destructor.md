# A dropped write is lost to the heap's destructor

**Found by** an independent, model-run test of the client library.

**How it showed.** A program dropped the operation of a loop's `put`, and let its `Heap` end. The write was lost, and the exit status was 74. `close()` saved it.
After `remove_root`, the next flush threw `UnseenFailure`.

**Cause.** The destructor sealed the heap before it called `close()`, which waits for such writes. `remove_root`, `abandon_root` and `destroy` did not wait at all.

**Fix.** All four first wait for the thread's dropped writes to that heap. If the destructor cannot, as under a guard on the key, it goes on as before.

**Test.** `LoopTest.ADroppedWriteIsMadeBeforeItsHeapsDestructorCloses` and `LoopTest.ADroppedWriteComesBeforeTheEndOfItsRootOrHeap`.

**Cost.** In an outage those calls wait for the write's deadline or the heap's timeout.

**Tried and failed.** Nothing else was tried.
