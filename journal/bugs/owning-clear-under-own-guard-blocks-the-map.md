# Clearing a map of owners under one's own guard blocked the map

**Found by** an independent, model-run test of recent fixes. No release has it: 0.3.0 throws `UsageError` with the map part cleared.

**How it showed.** A thread held a read guard on an entry of a `HashMap` with owning fields, and called `clear()`, which returned. Every
call on that map, and every flush, then hung for the timeout and threw `Unavailable` on a healthy pool.

**Cause.** The [fix for outages](outage-leaves-owning-map-part-cleared.md) leaves a clear to the background after any error that follows
its first erasure. That included the `UsageError` at the guarded entry. The task waited for the guard, and the guard's holder for the task.

**Fix.** Such a `clear` throws `UsageError` before it erases anything, if the caller holds any guard on the map. Other maps are
[dropped under a guard](clear-under-own-read-guard-throws-midway.md), but here each entry must be erased to end its claims.

**Test.** `ClearOfOwnersTest.IsRefusedWholeUnderTheCallersOwnGuard`.

**Cost.** One look at the caller's guards for each `clear`.

**Tried and failed.** Nothing.
