# A close deadlocked with a write inside an update

**Found by** an independent, model-run test of the library.

**How it showed.** One thread appended rows, and another did so inside an update. `close()` and both stood still for the timeout.

**Cause.** The first waited at the shut gate while it held the frame's lock. The second was inside, and needed that lock.

**Fix.** A close drains [as a handover does](batch-that-awaits-a-writer-starves-a-handover.md), by the same code. That covers any lock, the program's too.

**Test.** `HandoverTraffic.ACloseEndsBesideAnUpdateThatWaitsForAnotherThreadsWrite`.

**Cost.** None.

**Tried and failed.** Nothing.
