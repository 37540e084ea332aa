# A loop's flush followed the handle, and not the heap

**Found by** a model's test of event loops, which closed, moved and replaced a `Heap` at each stage of a flush.

**How it showed.** After a move, the next poll crashed. After an assignment, the flush saved the new heap, and succeeded.
Only a comment forbade the two.

**Cause.** The task held a `Heap&`.

**Fix.** It shares the open heap. If that has closed, the flush throws `UsageError`.

**Test.** `LoopTest.AFlushKeepsToItsHeapWhateverBecomesOfTheHandle`.

**Cost.** None.

**Tried and failed.** Nothing.
