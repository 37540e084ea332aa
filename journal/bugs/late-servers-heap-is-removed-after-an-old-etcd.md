# A late server's heap was removed after etcd had gone back

**Found by** an independent, model-run test of the [fix to old removals](old-disk-brings-back-a-removed-heap.md). No release had it.

**How it showed.** After 10,000 removals, etcd and `state_dir` were restored, and servers that had been forgotten since vouched for them. The newer servers joined 8 s later, and the leader erased their heap as "removed again".

**Cause.** The first fix trusted the check of the catalog, which [cannot notice](forgotten-servers-writes-vanish-after-etcd-goes-back.md) that rollback. It turned a heap that was missing for a while into one that was lost.

**Fix.** It now takes evidence of the removal too: only one server has the heap, and another that the record names is running without it.

**Test.** `OldRemoval.IsNotAssumedOfAHeapWhoseServersTheLeaderHasNeverHeardOf`.

**Cost.** An old disk brings the heap back if none of its other servers is heard.
