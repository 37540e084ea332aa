# Appends inside updates starved a handover

**Found by** an independent, model-run test of the library.

**How it showed.** Sixteen threads appended rows, half of them inside an update. No handover ended.

**Cause.** That of [the same deadlock at a close](close-deadlocks-with-a-write-inside-an-update.md).

**Fix.** The same.

**Test.** `HandoverTraffic.EndsBesideUpdatesThatWaitForAnotherThreadsWrite`.

**Cost.** None.

**Tried and failed.** Nothing.
