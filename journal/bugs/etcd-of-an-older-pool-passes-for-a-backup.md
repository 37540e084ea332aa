# An older pool's etcd passed for a backup

**Found by** reading the code of [the pool's identity](../pool-identity.md).

**How it showed.** A coordinator that was given the `etcd` of another pool, still of 0.5, took over its claim and wrote its own identity and heaps there.

**Cause.** An etcd with no identity looked like a backup from before the upgrade.

**Fix.** If it has had heaps, one of its witnesses must have the ID or the address of one of this pool's servers. Otherwise the coordinator stands aside, and says why.

A coordinator with an empty etcd and no note took the first pool of 0.5 that it heard. It now stores no record until [`pool recover`](../recovery-command.md), which names the servers. A pool that is started from copies of another's etcd and disks is that pool in every byte.

**Test.** `EtcdOfAnOlderPool.*`. `TwoPoolsWithNoIdentity.*`.

**Cost.** A backup from before the upgrade, all of whose witnesses have since been replaced at other addresses, must be deleted. The servers then rebuild etcd. A recycled disk of 0.5, with heaps and under the same secret, keeps new heaps from being made for as long as its server runs.

**Tried and failed.** Nothing.
