# A write guard throws in a sound pool

**Found by** an independent, model-run test of [the refusal of guards](exit-under-guard-with-no-room-loses-put.md), before its release.

**How it showed.** On busy cores, `BudgetTest.HoldsWhileManyThreadsWriteLargeObjects` ended in `BudgetExceeded`. Twelve threads took
write guards on values of 4 MB, with a budget of 64 MiB. That works in 0.4.

**Cause.** With no room for a copy, a guard waits for the outbox. It stopped waiting once another thread had wanted its object for 1 ms.
It also looked for room again after the wait, when another thread could have taken it. Either way it threw.

**Fix.** It waits for as long as the pool keeps saving, and goes by the room that it saw, as other callers that copy large values do.

**Test.** That one, and `ExitUnderGuardTest.AGuardThatOthersWantStillWaitsForASoundPoolToKeepItsValue`.

**Cost.** Those who want the object wait too: in an outage, for up to an eighth of the timeout.
