# A new leader undid a forget

**Found by** an independent, model-run test of the control plane.

**How it showed.** After a restart of the coordinator, lost shards went back to `Unavailable`, and the status
to DEGRADED.

**Cause.** The leader kept a `forget` in memory alone, and worked out afresh which shards were lost.

**Fix.** A shard that the record calls lost stays so until the leader has heard servers that hold all of it.

**Test.** `LastCopy.ThatWasForgottenStaysSoUnderTheNextLeader`.

**Cost.** None. A `forget` that has made no shard lost yet must still be repeated after a change of leader.

**Tried and failed.** A new kind of key in etcd would stop a coordinator of 0.3 from leading.
