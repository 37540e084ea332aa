# A coordinator with another pool's prefix removed that pool's heaps

**Found by:** An independent, model-run test of operators' mistakes.

**How it showed:** A larger pool's coordinator ran for 15 s with its neighbour's `etcd_prefix`. It
took over, and marked all of the neighbour's heaps as removed.

**Cause:** etcd named no pool. The coordinator's own servers had a higher roll, and held none of
those heaps.

**Fix:** etcd holds [an identity](../pool-identity.md), which a coordinator reads with the claim. It
writes nothing to another pool's etcd, and says so.

**Test:** `TwoPoolsOfAnyHome.ACoordinatorWritesNothingToTheOthersEtcd` and
`TwoPools.ANewPoolWithMoreServersDoesNotTakeOverAnothersEtcd`.

**Cost:** A new pool can reuse an ended one's prefix only once its keys are deleted.

**Tried and failed:** Nothing.
