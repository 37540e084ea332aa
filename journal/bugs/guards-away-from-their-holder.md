# Guards away from their holder

**Found by** an independent, model-run test of [guards that travel](../travelling-guards.md).

**Cause.** A guard is listed with the thread that took it, and nothing tells which thread has it now.

| How it showed | Why it stays open |
|---|---|
| `exit(0)` under a write guard that another thread took waits out the timeout. The key's unflushed write is lost, and the status is 74. | It looks the same as another thread that stays in a write. Undoing it needs the holder's table, which a living holder changes with no lock. |
| In the child of a `fork()`, such a guard shows zeros. | Only the pages under the forking thread's guards are kept. Keeping the others needs the same tables. |
| The holder reads half of a change that another thread is making. | It looks the same as a read under one's own write guard, which 0.4 allowed. |
| While a holder's write guards keep overlapping, what its writes drop is not freed, and [its list grows](frees-under-one-guard-outgrow-budget.md). | A free waits until the holder has no write open, since any of them may hold the pointer. It could wait for only those that were open then. |

**Fix.** None was tried. A list of every holder's table, which others may read and revoke from, would end the first two.

**Test.** `KnownBugOfStrayGuards.*`, which pass while the bugs show.
