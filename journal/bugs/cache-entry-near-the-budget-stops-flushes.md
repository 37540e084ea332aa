# A cache entry near the budget stops flushes

**Found by** an independent, model-run test of [the fix for a put over a huge entry](cache-put-over-huge-entry-stops-all-saves.md). 0.3.0 has it too.

**How it showed.** A program with a large budget stores entries of 5,750 KiB, and crashes with a temporary open. The next, with a budget of
8 MiB, puts a small value over one. The put returns, but its flushes throw `BudgetExceeded` and then `Unavailable`. Entries of 5,700 to 5,850 KiB
show it, and those of 5,650 and 6,000 KiB do not. At 5,700 KiB a `clear` after the put did not end either.

**Cause.** A cache drops an entry unread only after an `OversizeObject`. The test for that compared the object's block with all that could be evicted.
It left out the block's part of the dirty map, containers' records, and the small objects that the same call needs. A block of 5,888 KiB passed it, and
its write then waited for room in vain and blamed guards. Why 5,650 KiB escaped was not found.

**Fix.** A runtime has a largest value that can be written, which leaves room for those. A larger one is refused at once, with the budget that it needs. One that is already
stored can be read under the same budgets as before: it lands in the reserve for read misses, so a write to it is refused in the same way.

**Tests.** `LargeObjectTest.ACacheReplacesAnEntryNearItsBudgetAfterACrash` and `.EachSizeIsStoredOrRefusedWithTheBudgetThatItNeeds`.
