# An exit saves half of another thread's change

**Found by** an independent, model-run test of [guards that travel](../travelling-guards.md).

**How it showed.** A thread lent a write guard to a worker and called `exit(0)`. The exit undid the guard, and the worker went on
writing through its reference. The last flush saved that, and the status was 0.

**Cause.** The old value was put back in place, in memory that the guard had given out.

**Fix.** It goes to a new entry, and the memory that was given out is never used again.

**Test.** `StrayGuardTest.OnceTheExitHasUndoneItNoneOfItsWritesIsSaved`.

**Cost.** Room for the old value once more. If neither the budget nor the overdraft of at least 4 MiB has it, the value is still put back in
place: going further past the budget could get a capped process killed, with all that it has not saved.
