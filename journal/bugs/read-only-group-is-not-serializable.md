# A group that only read was not serializable

**Found by** an independent, model-run test of the fixes to swaps and plain reads.

**How it showed.** Beside a large group, it returned a key from before that group with a later plain write.

**Cause.** A commit checked its reads first, and then reported its changes one by one, so it had no single instant.

**Fix.** A commit checks its own unpinned reads and reports all its changes in one step, under one lock. It no longer needs to be the senior.

**Test.** `ReadInGroupTest.AnUnpinnedReadIsOutdatedOnceAnotherGroupBeginsItsChanges`.

**Cost.** While a group has unpinned reads, writers wait for each such report.

**Tried and failed.** Nothing.
