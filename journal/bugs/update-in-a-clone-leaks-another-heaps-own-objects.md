# Update in a clone leaks another heaps own objects

**Found by** an independent, model-run test of the new proxies and owners.

**How it showed.** An erase inside an update of a clone frees nothing, even in an ordinary heap.

**Cause,** from reading. OpenClaims::leave_until_holders_are_saved (src/containers/open_claims.cpp) clears every release of a heap if ANY holder among the caller's open writes is a copy, and not only those that the copy gave up. `mark` makes the same test.

**Fix.** None yet. One to try: Decide for each claim, when its own value gives it up. Also seen: after a pop, take, exchange or migration in a clone, the ORIGINAL never frees those foreign objects either, since they are put in doubt. That is safe, but the manual says only that the clone frees none.

**Test.** `tests/known_bugs/update-in-a-clone-leaks-another-heaps-own-objects`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
