# An old disk brought back a removed heap

**Found by** an independent, model-run test of the core.

**How it showed.** Two heaps were removed, and then 10,010 others. One server restarted from an image that was older than that. One heap opened with that disk's keys and the rest absent. The other kept its living namesake from opening.

**Cause.** The catalog keeps 10,000 removals, and took any heap that it did not know for one that etcd had lost.

**Fix.** Each roll says whether any leader has gone on with a catalog that it could not prove whole. If none has, and the catalog may have dropped a removal, an unknown heap is removed again, provided that one server alone has it and [another of its servers has dropped it](late-servers-heap-is-removed-after-an-old-etcd.md). One that is offered during a new leader's check is judged when that ends.
So is one on the list of stray copies, which a new leader had applied only if etcd had gone back.

**What is left.** In any other case an unknown heap may be one that etcd has lost, and removing it could destroy its last copies. So it is still adopted. That is so too if etcd was rebuilt and has fewer than 10,000 removals:
a leader of 0.5 does not keep the mark, so the rule is confined to the pools that need it most.

**Test.** `OldRemoval.*`, whose `KnownBug` test shows what is left.

**Cost.** One note in the rolls of a pool that has lost records.

**Ruled out on reading.** Keeping every removal grows etcd without bound. Marking the heap as outdated would hold up the restarted server until an operator acted.
