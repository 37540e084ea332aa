# An exit under a guard skipped later writes

**Found by** an independent, model-run test of the fixes to the runtime.

**How it showed.** With a background barrier already waiting for the guard, `exit(0)` saved none of 1,000 later puts,
and ended with status 74.

**Cause.** The exit took the earlier round's wait for its own, whose pass never ran.

**Fix.** It then asks for a round that skips guarded objects, which the waiting round runs at once.

**Test.** `Waits.WritesAreSavedAroundAGuardThatAnEarlierFlushWaitsFor`.

**Cost.** One more pass over dirty memory at such an exit.

**Tried and failed.** Nothing.
