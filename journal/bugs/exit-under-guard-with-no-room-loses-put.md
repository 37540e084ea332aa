# An exit under a guard, with no room for the old value, loses a put

**Found by** the model that fixed [the same for other values](exit-under-guard-on-large-value-loses-put.md).

**How it showed.** With a budget of 32 MiB, a program changes a value of 9 MiB through a write guard, takes another at once,
and calls `exit(0)` under it. The first change is lost, a message says so, and the status is 74. All else is saved.

**Cause.** The old value needs a place while the guard changes it. The budget had none: copies may take only a quarter of it,
or unsaved objects fill it. The outbox was full too. It also cannot take the old value from a guard that has already appended.

**Fix.** A guard that could not be undone is not given out. With no room for a copy of an unsaved value, it waits for the outbox while
the pool keeps saving, and otherwise throws `BudgetExceeded` with nothing changed. A copy used to give way when its holder needed room for
another object, which lost the write in the same way. Now only the copy of a saved value does.

**Test.** `ExitUnderGuardTest.GivesOutNoValueThatItCouldNotRestore`.

**Cost.** Such a guard can wait or throw. Throwing without the wait was simpler, but two guards in a row on one large value would then
fail in a healthy pool.

**Tried and failed.** The limit of a quarter was lifted, so that a copy could take any free room. With a budget of 32 MiB, the
exit then saved values of 9 and 12 MiB, and still lost one of 17 MiB. But while a guard on 9 MiB was held, another thread's `get`
of 14 MiB threw `BudgetExceeded`, where it otherwise works. That breaks programs that never exit under a guard, so it was undone.

**Wrong guess.** This was first judged to have no fix. A second copy passes the budget, a wait can be endless, and saving the value as it
stands may tear it. Refusing the guard was overlooked.
