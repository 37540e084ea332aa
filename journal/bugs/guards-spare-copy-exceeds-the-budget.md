# A guard's copy of its old value crowded out other objects

**Found by** an independent, model-run test of the clients.

**How it showed.** With a budget of 32 MiB, a program writes to a value of 7 MiB under a guard, and reads a remote one of 12 MiB. That
throws `BudgetExceeded`, and did not before [the undo for the exit](exit-under-guard-on-large-value-loses-put.md). No release had this.

**Cause.** The copy was held until the guard ended, whatever else needed the room.

**Fix.** A miss or an allocation that would throw `BudgetExceeded` first gives up its caller's copies, and tries again.

**Test.** `ExitUnderGuardTest.TheCopyOfAnOldValueGivesWayToItsHoldersOtherObjects`.

**Cost.** Such a call first waits the 3 s that it takes to blame guards. The guard's change then
[cannot be undone](exit-under-guard-with-no-room-loses-put.md). Another thread's copies count like its guards, and do not give way.

**Tried and failed.** Nothing.
