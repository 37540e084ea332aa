# Clear after failed close exits zero

**Found by** an independent, model-run test of the runtime.

**How it showed.** close() throws Unavailable, the program then clears a large map, and returns from main. The clear is
lost, with no message and status 0. With a put in its place, the status is 74.

**Cause**, with lines as in 0.3.0: OpenHeap::has_told_of_loss (src/runtime/heap/open_heap.cpp:134) compares access
counts to see whether the heap was used since, and Space::drop (like Space::create) counts no access.

**Fix.** `clear` and `create` count as uses of the heap, so the end of the program sees that something happened after
the error.

**Test.** `Exit.FailsIfTheProgramClearedAMapAfterCloseHadThrown`.

**Cost.** None.

**Tried and failed.** Nothing.
