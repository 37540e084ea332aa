# Eight sorts at once exceeded the budget

**Found by** an independent, model-run test of the client library. 0.3.0 has it too.

**How it showed.** Twelve threads each sorted a `Vector` of their own. They stalled for 3 s, and several threw `BudgetExceeded`.

**Cause.** Each reserved an eighth of the budget, and kept what it had while it waited for more.

**Fix.** A sort's share falls with the number that are running when it starts, so that all of them reserve at most half of the budget.

**Test.** `ConcurrentSortsTest.ShareTheBudget`.

**Cost.** The third and later sorts have less memory, and may need more merge passes.

**Tried and failed.** Nothing was built, but taking turns would let a heap whose pool is down hold up the sorts of other heaps.
