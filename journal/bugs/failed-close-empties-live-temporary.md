# A close that failed had emptied part of a live temporary

**Found by** an independent, model-run test of the client library.

**How it showed.** An outage began during `close()`, which threw `Unavailable` and left the heap open. A temporary with
owning fields had lost thousands of entries.

**Cause.** `close()` clears such temporaries to free what they own, and did that before its last step that could fail.

**Fix.** `close()` first saves every write, and may fail there with everything whole. Only then does it empty the
temporaries, and from there it always closes the heap. If an outage stops those frees, it throws `Error` once the heap
has closed, as for any free that fails.

**Test.** `FreeingInOutage.ACloseThatFailsLeavesALiveTemporaryWhole` and
`ACloseThatHasBegunToEmptyALiveTemporaryEndsTheHeap`.

**Cost.** One more round trip in a `close()` beside such a temporary, to see that the pool answers.

**Tried and failed.** The flush alone did not show an outage that had begun earlier, if it had nothing to save.
