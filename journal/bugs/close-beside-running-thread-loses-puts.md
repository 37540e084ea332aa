# A close beside a running thread loses puts

**Found by** an independent, model-run test of how programs end.

**How it showed.** A service closes its heap while four workers put. `close()` succeeds and the status is 0, but puts that returned are lost.

**Cause.** `close()` flushed and then ended the heap, and nothing stopped writers in between.

**Fix.** `close()` and the destructor shut [the gate](../one-gate.md), drain it, flush and seal it.

**Test.** `LastFlush.OfACloseSavesExactlyTheWritesThatReturned` and `LastFlush.OfACloseIsRefusedWhileAnotherThreadStaysInAWrite`.

**Cost.** `close()` waits for other threads' writes, and throws `Unavailable` if one stays for the timeout. The destructor makes one more flush.

**Tried and failed.** Nothing.
