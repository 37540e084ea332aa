# A dead server's report brought back a removed heap

**Found by** an independent, model-run test of the coordinators.

**How it showed.** A server crashed, and a heap was then removed and made again. After a restore of etcd the old heap returned as lost, and its namesake no longer opened.

**Cause.** The dead server's last report counted as holding the heap.

**Fix.** Servers that are proved dead hold nothing.

**Test.** `LostStore.BringsBackNoHeapThatOnlyADeadServerHasReported`.

**Cost.** None.

**Tried and failed.** Nothing.
