# An old etcd brought back a removed heap

**Found by** an independent, model-run test of the control plane.

**How it showed.** After a removal, a rolling restart and a restore of etcd, the heap was back with every
shard lost.

**Cause.** Only etcd and the old servers had known of the removal.

**Fix.** Once every server on the roll has been heard, a heap that none holds is removed again if the roll's
digest matches without it, or if the roll lists none of its servers and nobody was given up.

**Test.** `LostStore.BringsBackNoHeapWhoseRemovalNoServerRemembers`.
`LostStore.DoesNotTakeAHeapOnForgottenServersForARemovedOne` guards the other side.

**Cost.** None.

**Tried and failed.** Nothing.
