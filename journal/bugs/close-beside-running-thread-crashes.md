# A close beside a running thread crashes

**Found by** an independent, model-run test of how programs end.

**How it showed.** A worker holds a read guard while the main thread closes the heap. The process dies of SIGSEGV.

**Cause.** Neither a guard nor a `Ptr` keeps its heap alive, and the last heap's end unmaps the runtime's memory. `close()` also freed the session, and emptied the `Heap`, under other threads' calls.

**Fix.** A closed heap is kept while any pin lies in its runtime. A thread that reaches a heap through a `Ptr` or the `Heap` takes a lease on it (`heap_leases.hpp`). The ended session lasts as long as the heap.

**Test.** `LastFlush.OfACloseLeavesAnotherThreadsGuardValid` and `LastFlush.OfACloseMayOverlapAnyCall`.

**Cost.** Nothing on a read. A closed heap's runtime, with its memory and thread, lasts until each such thread has ended or used another heap.

**Tried and failed.** Counting the reads in progress was not built. It would add a store and a fence to each local read.

**`destroy()`** does not wait for calls in progress, which a reading took for the same bug. `LastFlush.OfADestroyIsNoneAndWritesInProgressThrow` holds an update, a group and a write guard
across it, beside puts and pushes, and then reuses the memory. The calls throw `UsageError` and the guard stays valid, with no change to the code.
