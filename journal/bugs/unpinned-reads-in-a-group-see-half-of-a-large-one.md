# Unpinned reads saw half of a large group

**Found by** an independent, model-run test of the fixes to swaps and plain reads.

**How it showed.** A body saw one key from before a large group, and one from after.

**Cause.** The group had reported only some of its changes when the reader took all so far for past.

**Fix.** A commit checks its own unpinned reads and reports all its changes in one step, under one lock. It no longer needs to be the senior.

**Test.** `ReadInGroupTest.AnUnpinnedReadIsOutdatedOnceAnotherGroupBeginsItsChanges`.

**Cost.** While a group has unpinned reads, writers wait for each such report.

**Tried and failed.** Nothing.
