# A quota leaves out a shard on two silent servers

**Found by** the model that fixed [the case of one silent server](new-leader-oversells-a-quota-beside-a-silent-server.md). The simulator then showed it,
under a new leader and under the same one.

**How it showed.** A tenant has filled its quota. Both servers of one of its shards pause, and another of its heaps can then take what that
shard held. When they wake, the tenant is over its quota.

**Cause.** `add_pending` sized a missing copy by the largest that a live server reports, and such a shard has none.

**Fix.** Such a shard counts at its last known size, or at a guess, [as it does for the pool](silent-shards-room-is-sold-again.md).

**Test.** `SilentShard.CountsTowardItsQuota` and `.CountsTowardAQuotaThatWasFullAlready`. Without the fix, a tenant with a quota of 8.4 MB ends with 12.8 MB.

## A heap of which a new leader hears nothing

At first that leader guessed whole servers, so a heap of 100 B stopped a tenant with a smaller quota from growing at all. Each roll now carries
bounds on the heaps of tenants with quotas (`SizeNotes`).

| Option | Verdict |
|---|---|
| Sizes under a key in etcd | A coordinator of 0.4 refuses keys that it does not know. Not built. |
| Each server's last allowance for each tenant | It grows with tenants times servers, and counts the tenant's other heaps twice. Not built. |
| Each heap's size alone | A heap grows with no leader too, so the tenant could pass its quota. |
| That, and the sum of the tenant's unsold allowances | Chosen |

**Cost.** A roll, and so a write to etcd, each time that such a heap grows by an eighth. Until the servers return, the tenant can use only about half of its spare room, since the silent heap may have taken the rest.
The bounds do not rise while etcd is out.

**Test.** `Credit.ATinyHeapOnSilentServersLetsItsTenantGrowUnderANewLeader` and `.AQuotaCountsWhatASilentHeapGainedBetweenLeaders`.
