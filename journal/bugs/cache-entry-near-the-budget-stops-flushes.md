# A cache entry near the budget stops flushes

**Found by** an independent, model-run test of [the fix for a put over a huge entry](cache-put-over-huge-entry-stops-all-saves.md). 0.3.0 has it too.

**How it showed.** A program with a large budget stores entries of 5,750 KiB, and crashes with a temporary open. The next, with a budget of
8 MiB, puts a small value over one. The put returns, but its flushes throw `BudgetExceeded` and then `Unavailable`. Entries of 5,700 to 5,850 KiB
show it, and those of 5,650 and 6,000 KiB do not. At 5,700 KiB a `clear` after the put did not end either.

**Cause.** Not established. The error says that guards pin the whole budget, though the program holds none. `OpenCache::apply` and
`SecondChance::lives_on` drop an entry unread only after an `OversizeObject`.

**Fix.** None, and none was tried. They could also drop an entry of over half the budget whose write throws a plain `BudgetExceeded`.

**Test.** `tests/known_bugs/cache-entry-near-the-budget-stops-flushes`, which is expected to fail.
