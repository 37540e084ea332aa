# Pushes after a failed close are lost with status 0

**Found by** an independent, model-run test of the client library.

**How it showed.** With `flush_interval`, `close()` throws in an outage. The program pushes 100 elements and returns. They are lost, with no message.

**Cause.** A failed close excuses the exit until the heap is used again. A push or pop that takes no pin was not counted as a use. The close's barrier usually sends the next one the slow way, but it had not begun.

**Fix.** The count of uses includes each sequence's pushes and pops.

**Test.** `LastFlush.OfAnExitIsNotExcusedAfterAPushThatTakesNoPin`.

**Cost.** None.

**Tried and failed.** Nothing.
