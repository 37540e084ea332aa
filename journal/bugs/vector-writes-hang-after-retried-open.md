# Writes hung after an opening was retried

**Found by** an independent, model-run test of the containers.

**How it showed.** `root()` threw `Unavailable` while it undid a crashed sort. After a second `root()`, `v[5] = 7` never
returned.

**Cause.** The second opening found the record erased and dropped the undo, but left it marked as pending.

**Fix.** An opening keeps the undo that an earlier one began.

**Test.** `FailedRearrangeTest.AnOpeningThatIsRetriedFinishesTheUndo`.

**Cost.** None.

**Tried and failed.** Nothing.
