# A put over a cache's huge entry stopped all saves

**Found by** an independent, model-run test of the containers. 0.3.0 has it too.

**How it showed.** One run cached 10 MiB. The next had a budget of 8 MiB, and overwrote that with 12 bytes. Every flush then threw
`BudgetExceeded`, and the exit lost the writes to all containers.

**Cause.** The put was accepted before its lookup. Every flush starts by applying it, which had to fetch the old entry. The same happened if the
entry was next to be dropped, or next to be counted after a crash.

**Fix.** In all three places, an entry that the budget cannot hold is [erased unread](failed-cache-clear-is-undone-by-restart.md).

**Test.** `InterruptedClear.OfACacheIsNotHeldUpByAPutThatReplacesSuchAnEntry` and `OversizeCacheEntry.*`.

**Cost.** Such an entry gets no second chance, and a store that meets it while counting after a crash drops it.

**Tried and failed.** An independent, model-run test found two faults in the first fix. It probed the entry with a read, which succeeds at some sizes
where a write fails, such as 6,000 KiB in 8 MiB. `clear` then recursed until it crashed, and the put still failed. It also let `size()` erase the entry
after a crash. The probe is now a write, and `size()` throws `BudgetExceeded` as before.
