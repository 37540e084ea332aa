# A heap drops every write after a forced recovery

**Found by** an independent, model-run test.

**How it showed.** etcd came back from a snapshot while a heap's two servers were paused. After `pool recover --force` they returned, and confirmed and dropped all 2,000 writes.

**Cause.** The recovery raised the old record's epoch, but not its owner epoch. The servers took it, and kept a watermark from a later owner.

**Fix.** The heap is frozen until its servers return with their record. [One history](../one-history.md) has the rule.

**Test.** `ForcedRecovery.MakesNoRecordOfAHeapUntilItsServersReturn`, and `farheap-sim --forced-recoveries`.

**Cost.** As for [frozen heaps](../one-history.md#what-it-costs).
