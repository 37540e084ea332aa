# Guards away from their holder

**Found by** an independent, model-run test of [guards that travel](../travelling-guards.md).

**Cause.** A guard is listed with the thread that took it, and nothing tells which thread has it now.

## Open

| How it showed | Why it stays open |
|---|---|
| While a holder's write guards keep overlapping, what its writes drop is not freed, and [its list grows](frees-under-one-guard-outgrow-budget.md). | It looks the same as a walk, hand over hand, that carries a field to a later value. [Frees among overlapping guards](../frees-among-guards.md) has a fix that lost data and was reverted. |

**Test.** `KnownBugOfStrayGuards.*`, which passes while the bug shows.

## Fixed

| How it showed | Fix | Test in `StrayGuardTest` |
|---|---|---|
| The holder read half of a change that another thread or coroutine was making. | Once a guard has given out its value, [only the guard reads it](../travelling-guards.md#reading-under-a-write-guard). | `ItsHolderNeverReadsHalfOfItsChange` |
| `exit(0)` under a write guard that another thread took waited out the timeout, lost the key's unflushed write, and gave status 74. | The exit goes through a list of all pin tables, and saves the value from before each guard. The guard stays held. | `AnExitUnderItSavesTheEarlierWrite`, `AnExitBesideABusyHolderSavesAWholeValue` |
| In the child of a `fork()`, such a guard showed zeros. | The fork keeps the pages of every pin in that list, and of every hazard slot. It holds the tables' locks, so the child can end the guard. | `ShowsItsValueInTheChildOfAFork` |
| With no room for a new entry, the exit undid a guard in place. What its user wrote afterwards was saved. | Such a guard is not undone, and is saved past in the same way. | `WithNoRoomToUndoItTheExitSavesNoneOfItsWrites` |

A living holder changes its table with no lock. These ways round that were weighed, and only the last was built:

| Option | Verdict |
|---|---|
| Note which thread last used a guard | A guard can be moved with no call, so it misses a coroutine that exits after a `co_await`. |
| Undo the guard, as for the exiting thread's own | The holder may really be using it. Its next call would throw, and abort the exit. |
| Lock the table in each call on a guard | That is four locked instructions more for each write guard. |
| Copy the whole arena at a fork, and let the child drop the rest | The parent would take a fault on each page that it then writes. |
| The holder marks its calls with plain stores, and the exit fences all threads with `membarrier` | Chosen. Reads have no new step. |

A fork cannot stop the other threads, so a pin may end while its length is read. That length is then any number. It is cut to the arena, and only
keeps pages that nobody needs.
