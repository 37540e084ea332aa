# A running leader dropped its quotas and drains with etcd

**Found by** an independent, model-run test of the control plane.

**How it showed.** After etcd came back empty, a tenant passed its quota and a drained server took shards
again.

**Cause.** A deposed leader threw its catalog away, and read both from etcd alone.

**Fix.** It keeps them, and writes them back if it is elected over an older claim and nobody has led in
between.

**Test.** `LostStore.GetsItsQuotasAndDrainsBackFromTheLeader`.

**Cost.** None. They are still lost if a standby wins that election, or the leader restarts.

**Tried and failed.** Nothing.
