# An exit under a guard, with no room for the old value, loses a put

**Found by** the model that fixed [the same for other values](exit-under-guard-on-large-value-loses-put.md).

**How it showed.** With a budget of 32 MiB, a program changes a value of 9 MiB through a write guard, takes another at once,
and calls `exit(0)` under it. The first change is lost, a message says so, and the status is 74. All else is saved.

**Cause.** The old value needs a place while the guard changes it. The budget had none: copies may take only a quarter of it,
or unsaved objects fill it. The outbox was full too. It also cannot take the old value from a guard that has already appended.

**Test.** `tests/known_bugs/exit-under-guard-with-no-room-loses-put`, which is expected to fail.

## Why it stays open

The guard hands out the only bytes of an unsaved value. Keeping them takes memory past the budget, which can kill the process and
lose every unsaved write, or a wait for the pool, which a local access must never make. Saving the value as it stands could tear it.
A larger share for copies would move the bound, and not remove it: two copies of a value of over half the budget never fit.
