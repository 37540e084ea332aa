# A loop's dropped write is overtaken by later calls

**Found by** an independent, model-run check of recorded runs under faults.

**How it showed.** A `loop.put` whose operation was dropped took effect after later writes to its key, which showed as lost updates and stale reads.

**Cause.** Only the same loop's writes, visits and flushes waited for it. It did not begin until the next `poll`, so the thread's direct calls, groups, plain pipelines, other loops and `Heap::flush` all passed it, even with no fault.

**Fix.** A thread lists its loops that have dropped writes (`DroppedWrites`). A later call on that key, map or heap moves them along and waits. Another thread's call can still come first: nothing orders it with a write that has not ended. An operation that the program keeps is ordered by awaiting it.

**Test.** `LoopWritesTest.ADroppedOne*`.

**Cost.** One load of a thread-local flag for each call on a key. Not measured.

**Tried and failed.** Beginning the write as it is dropped was weighed. It does nothing once the write has to wait.
