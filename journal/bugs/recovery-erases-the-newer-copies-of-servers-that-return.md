# A recovery erases the newer copies of servers that return

**Found by** an independent, model-run test.

**How it showed.** etcd and the leader's note were lost while a heap's two servers were away. After `pool recover --force` they returned, and erased the only copies of flushed values.

**Cause.** An old roll called a replaced server up, so its record was taken for the latest, and given an epoch above every other.

**Fix.** A heap is frozen if a server that it names is missing. See [One history](../one-history.md).

**Test.** `ForcedRecovery.TakesNoSleepersCopyForTheLatest`.

**Cost.** As for [frozen heaps](../one-history.md#what-it-costs).
