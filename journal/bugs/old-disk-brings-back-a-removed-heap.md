# An old disk brought back a removed heap

**Found by** an independent, model-run test of the core.

**How it showed.** Two heaps were removed, and then 10,010 others. One server restarted from an image that was older than that. One heap opened with that disk's keys and the rest absent. The other kept its living namesake from opening.

**Cause.** The catalog keeps 10,000 removals, and took any heap that it did not know for one that etcd had lost.

**Fix.** Such a heap is an orphan, which [waits for an operator](../recovery-command.md). 0.6.0 removed it again under four conditions, and otherwise adopted it.

**Test.** `OldRemoval.*`, `MissedRemoval.*`.

**Cost.** An orphan keeps its room, and its name unless another heap has that, until `heap remove`.

**Ruled out on reading.** Keeping every removal grows etcd without bound. Marking the heap as outdated would hold up the restarted server until an operator acted.
