# Huge miss fails while saving stalls

**Found by** the model that fixed [the same for smaller values](large-miss-fails-while-saving-stalls.md).

**How it showed.** One server of two dies, and the program's writes fill its budget of 64 MiB. A saved value of 16 MiB
then cannot be read until saving resumes: `get()` throws `Unavailable` at the timeout. Nothing is lost.

**Cause.** Unsaved objects cannot be dropped. A miss and its two buffers may pass the budget by an eighth, or 4 MiB,
since more could kill a process at its limit.

**Fix.** None. Three ways were weighed, and none was built.

| Way | Why not |
|---|---|
| Go further past the budget | At a limit that the runtime cannot see, that kills the process, and loses all the unsaved writes. |
| Keep room for the heap's largest value | No heap records it, so a reopened one would still fail. |
| Keep room for any value | That is 192 MiB, or nearly all of a small budget. Writes in place would then have to wait for the pool. |

**Test.** `tests/known_bugs/huge-miss-fails-while-saving-stalls`, which is expected to fail.

## Why it stays open

A write to a local object never waits, so a program can dirty all that is resident. With one server of two dead, none of that can be
saved or dropped. A miss then has only memory that was kept free beforehand, or lies past the budget. A value may be nearly as large
as the budget, so keeping room for any would leave nothing resident, and going that far past the budget is the kill that a budget
exists to prevent. Fewer buffers would move the bound, and not remove it. From a budget of 1.5 GiB, every value is within it.

A [largest value](cache-entry-near-the-budget-stops-flushes.md) does not end it. Even at a third of the budget, that value and its frame would need over half of
the budget kept free at all times, in every program.
