# A forced recovery deletes a finished import

**Found by** an independent, model-run test.

**How it showed.** etcd came back from a snapshot taken during an import. The heap's servers returned after `pool recover --force`, and the leader removed it as abandoned.

**Cause.** The snapshot's record, with its unfinished name, was given an epoch above the servers' own.

**Fix.** The heap is frozen, and takes its servers' record when they return. See [One history](../one-history.md).

**Test.** `ForcedRecovery.DoesNotTakeAFinishedImportForAnAbandonedOne`.

**Cost.** As for [frozen heaps](../one-history.md#what-it-costs).
