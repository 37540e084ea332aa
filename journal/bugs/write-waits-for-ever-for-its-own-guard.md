# A write waits for ever for its own guard

**Found by** the design of [guards that travel](../travelling-guards.md).

**How it showed.** A coroutine kept a guard, resumed on another thread, and wrote the same object. It never returned.

**Cause.** No call is made when a coroutine moves, so this looks the same as a second thread, which must wait.

**Fix.** A wait for a guard throws `Unavailable` after the heap's timeout, as a flush's already did. Two threads that take guards in
opposite orders now throw too. The wait is at least 5 s, since a short timeout is chosen for the pool.

**Test.** `StrayGuardTest.AWriteThatWaitsForItThrowsInTheEnd`.

**Cost.** A program that keeps a guard for longer than that, while others want it, must raise the timeout.

**Not chosen.** `UsageError` would name the cause better. But the guard may only be slow, and programs already repeat a call after `Unavailable`.
