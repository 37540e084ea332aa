# Assigning one root to another moves nothing

**Found by** an independent, model-run test of the new proxies and owners.

**How it showed.** `live = std::move(staged)` on two roots moves only a handle, so the next run finds the old entries.

**Cause.** Only a temporary was refused over a root's handle.

**Fix.** So is another root, unless it comes straight from `root()` or `share()`. [The design](../handles.md) has the reasons.

**Test.** `HandlesTest.ARootCannotTakeAnothersPlace` and `AHandleFollowsItsHeap`.

**Cost.** `erase`, `insert` or `sort` on a `std::vector` of roots' handles throws. Each `root()` and `share()` makes one more allocation.

**Tried and failed.** Nothing.
