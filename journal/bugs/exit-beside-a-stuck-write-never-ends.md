# An exit beside a stuck write never ends

**Found by** an independent, model-run test of the latest fixes.

**How it showed.** One thread stays in an `update`, and another goes on writing to a second map. No node fails. Both `flush()` and `exit()` are still waiting after five times the timeout. The exit does this in 0.3.0 too, and the flush has done so again since `7f2be3d`.

**Cause.** `OpenHeap::wait_patiently` took any save of the heap for progress, even while the barrier waited only for a guard.
The same held for `size()`, for an update of a sequence's element, and for a background free that waited for a guard.

**Fix.** The barrier's task and that of the frees show each of their waits for a guard (`GuardWaits`). Whoever waits for the task
throws once one such wait has lasted for the timeout. For an object that the barrier has listed, that time starts when all that
it had queued is saved, so a slow link still extends the flush. The exit then saves all other objects. It used to skip that,
and blame the pool, if any write was on its way.

**Test.** `BesideOtherSaves.AWaitForAnUpdateEndsAtTheTimeout` and `ExitBesideAStuckUpdate.EndsAndSavesAllElseThoughOtherSavesGoOn`.

**Cost.** A flush beside a guard that is held for longer than the timeout throws in a busy heap, as it does in a quiet one.

**Tried and failed.** [One timeout for the whole flush](flush-outlasts-timeout.md).
