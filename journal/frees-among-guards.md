# Frees among overlapping guards

**Problem.** A free must not be saved before the write that removes the pointer, so it waited until its thread had no write guard. An event loop whose coroutines
keep guards across `co_await` may never get there. No `Ptr::free` was then saved, and no dropped object freed, until `BudgetExceeded`.

| Option | Verdict |
|---|---|
| Wait only for the guards that were open, whatever their types | Unsafe. A walk, hand over hand, can take a field from its first value with `=`, keep it in a variable, and give it to its last. No call tells the library, and the object would be freed on the way. `AFieldCanBeCarriedAlongGuardsOnOwners` holds that case. |
| The same, but search the open guards' bytes for the field | It races with their users, and misses the variable. |
| Give each write a serial number | The end of each write would look through the whole table while a free waits. |
| Let visitors close an era too | They cannot read the holder's two counts at one instant. |
| Two eras of guards, and claims wait for guards on owners | Built in 553ed1ea, and reverted: it lost data. |
| **Wait until the thread has no write guard** | Kept. The leak [stays open](bugs/guards-away-from-their-holder.md). |

## The two eras

A waiting action closes the present era, and runs once that era's guards have ended and every open write is a guard. That is all that `Ptr::free` needs.
A thread's claims are then set aside, unless a value with owning fields is open, and end one era later. They end in the background, since under a guard
a free that needs the pool would be put off again.

**Cost.** A write guard adds to a plain counter, and the end of any write tests one byte. Neither was timed.

**The wrong guess** was that only an open guard can take a field back or remove a pointer. One that is yet to be taken can too, whatever the guards in between hold.
A model that had not written the change found the first case below, and another the second. Each test fails with the eras, and passes without them.

| Half | Loss | Test in `OverlappingGuardsTest` |
|---|---|---|
| Claims | A field that was carried past guards on `int`s had its object freed, and was stored as null with no error. | `AFieldCanBeCarriedAlongGuardsOnPlainValues` |
| `Ptr::free` | The free was saved while a later guard was removing the pointer, so a crash left that dangling. | `AFreeIsNotSavedBeforeALaterGuardRemovesThePointer` |
