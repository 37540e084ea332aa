# An older pool's etcd passed for a backup

**Found by** reading the code of [the pool's identity](../pool-identity.md).

**How it showed.** A coordinator that was given the `etcd` of another pool, still of 0.5, took over its claim and wrote its own identity and heaps there.

**Cause.** An etcd with no identity looked like a backup from before the upgrade.

**Fix.** If it has had heaps, one of its witnesses must have the ID or the address of one of this pool's servers. Otherwise the coordinator stands aside, and says why.

Two pools that are both of 0.5 stay open, for a coordinator with an empty etcd and no note. Nothing that it can read says which is its own, and refusing both would stop a pool of 0.5 from rebuilding its etcd. A pool that is started from copies of another's etcd and disks is that pool in every byte.

**Test.** `EtcdOfAnOlderPool.*`. `TwoPools.KnownBugAnEmptyEtcdWithNoNoteTakesTheFirstPoolThatHasNoIdentity` shows what is left.

**Cost.** A backup from before the upgrade, all of whose witnesses have since been replaced at other addresses, must be deleted. The servers then rebuild etcd.

**Tried and failed.** Nothing.
