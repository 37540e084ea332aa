# An exit under a guard, with no room for the old value, loses a put

**Found by** the model that fixed [the same for other values](exit-under-guard-on-large-value-loses-put.md).

**How it showed.** With a budget of 32 MiB, a program changes a value of 9 MiB through a write guard, takes another at once,
and calls `exit(0)` under it. The first change is lost, a message says so, and the status is 74. All else is saved.

**Cause.** The old value needs a place while the guard changes it. The budget had none: copies may take only a quarter of it,
or unsaved objects fill it. The outbox was full too. It also cannot take the old value from a guard that has already appended.

**Test.** `tests/known_bugs/exit-under-guard-with-no-room-loses-put`, which is expected to fail.

**Tried and failed.** The limit of a quarter was lifted, so that a copy could take any free room. With a budget of 32 MiB, the
exit then saved values of 9 and 12 MiB, and still lost one of 17 MiB. But while a guard on 9 MiB was held, another thread's `get`
of 14 MiB threw `BudgetExceeded`, where it otherwise works. That breaks programs that never exit under a guard, so it was undone.

## Why it stays open

Take an unsaved value of over half the budget, while the pool is slow. A write guard hands out its only bytes, and the program
may overwrite them all. Before that, the library can do one of four things, and each but the last breaks more than it mends.

| Way | Effect |
|---|---|
| Copy the value, for itself or for the outbox | Two copies pass the budget, which can kill the process and lose every unsaved write. |
| Wait until the pool has the value | A local access waits for the network, which it must never do. |
| Save the value as it stands at the exit | It may be half written, which is a wrong answer. |
| Keep nothing, and report it at the exit | This bug. |
