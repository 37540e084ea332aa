# Closed heaps hold up a failover

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** Four servers hold 4,000 closed heaps, and one falls silent. A reattach throws after 30 s, and the leader stays at 100% of a core.

**Cause,** from reading. The wanted heap's record waits its turn behind those of all the closed ones (src/coordinator/catalog.cpp:305). Each batch also waits for the leader, which walks every unsettled heap each 250 ms (repair.cpp:228), and every fill of every heartbeat (repair.cpp:118). Closed heaps stay unsettled after the repair too (shard_review.cpp:42), so it stays busy.

**Fix.** None yet. One to try: Store open heaps' records first. Count shards at rest as settled. Bound the sweep.

**Test.** `tests/known_bugs/closed-heaps-hold-up-a-failover`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
