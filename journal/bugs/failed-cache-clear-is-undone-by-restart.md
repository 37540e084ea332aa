# A restart undid a cache's failed `clear`

**Found by** an independent, model-run test of the containers.

**How it showed.** A cache with one entry of 10 MiB was cleared under a budget of 8 MiB. `clear` threw `BudgetExceeded`, no key was found, and
`close()` succeeded. After a restart, half of the entries were back.

**Cause.** A clear's cut-off is only in memory, so every entry must then be erased. Any error but `Unavailable` or `DataLost` ended that work.

**Fix.** An entry that is over the budget is erased unread, by the sweep or by a recount, and the error gives its size for the totals. One whose
`Codec` throws is erased as plain bytes. In both cases the next flush reports what it may have owned. While guards pin the budget, the background
keeps trying, as in an outage.

**Test.** `InterruptedClear.OfACache*`.

**Cost.** The pool sends such an entry twice before it is erased.

**Tried and failed.** Nothing.
