# Closed heaps hold up a failover

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** Four servers hold 4,000 closed heaps, and one falls silent. A reattach throws after 30 s, and the leader stays at 100% of a core.

**Cause,** from reading. The wanted heap's record waits its turn behind those of all the closed ones (src/coordinator/state/catalog.cpp:305). Each batch also waits for the leader, which walks every unsettled heap each 250 ms (repair.cpp:228), and every fill of every heartbeat (repair.cpp:118). Closed heaps stay unsettled after the repair too (shard_review.cpp:42), so it stays busy.

**Fix.** When more than 256 heaps are due for review, those with an owner or a reader go at once, and the others 32 at a time, whenever no record waits for etcd. After a tick that took 50 ms or more, the leader's walks rest for three times as long.

**Test.** `StuckPool.AnOpenHeapIsRepairedBeforeACrowdOfClosedOnes`, `StuckPool.ALeaderThatRestsStillAnswersAndRepairs`.

**Cost.** In such a crowd, at most 640 closed heaps are reviewed each second. The reattach went from 16.6 s to 1.3 s, in one run each on four shared cores.

**Tried and failed.** Nothing.
