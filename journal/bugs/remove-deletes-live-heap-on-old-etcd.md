# `heap remove` trusted an old etcd

**Found by** an independent, model-run test of the control plane.

**How it showed**: etcd was restored from a time when the heap was closed. `heap remove` failed, yet the heap
of its running owner was deleted once the servers were back.

**Cause**: The call changed the record without the check that an open makes, that the servers vouch for it.

**Fix**: Removing a heap waits for the same checks as an open, with `--force` too. So do `Heap::destroy` and
the start of a drain.

**Test**: `Removal.WaitsUntilTheServersVouchForEtcd`, `Removal.AnOwnerDestroysNothingAtAStandstill`.

**Cost**: None of the three is accepted while the pool is `WAITING`.

**Tried and failed**: Nothing.
