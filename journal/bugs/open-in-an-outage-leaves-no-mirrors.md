# An open in an outage left no mirrors

**Found by** an independent, model-run test of the latest fixes.

**How it showed.** A program opens a heap of 0.3.0 while the pool cannot save for 3 s, and runs on. Two servers die later, and six to eight of 20 roots
throw `DataLost`. [The fix for exports](export-of-old-heap-fails-with-one-server.md) caused this.

**Cause.** The task that makes the mirrors gave up after 3 s, though only a close needs it to.

**Fix.** It waits until the pool can save, and gives up only when the heap is closing.

**Test.** `LostRecords.AnOwnerThatOpensInAnOutageMakesTheMirrorsAfterIt`.

**Cost.** None.

**Tried and failed.** Nothing.
