# An empty pool with disks did not stop

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Of three servers with no heap, two ignored SIGTERM. With no leader, all would have.

**Cause.** A server with a disk waited until two others could take its shards, even if it had none. And every server waited for a
leader, in case a stored record had given it a new heap.

**Fix.** One that holds nothing is let go at once. With a disk it also goes after 10 s without a leader, since it can take such a
heap up when it is back.

**Test.** `Judge.ServersWithDisksThatHoldNothingAllStop`, `Judge.SoDoTheyOnceTheirHeapIsRemoved`,
`Judge.WithNoLeaderOnlyAServerWithAnEmptyDiskStops`, `Judge.EmptyDisksThatLeft*`.

**Cost.** If most witnesses leave so, the next leader waits for them.

**Tried and failed.** The same for a server with no disk was ruled out on paper. If both servers of a new shard left, no leader
could tell that from two that took writes and crashed, so the heap would throw `DataLost`. Such a server still waits for a leader.
