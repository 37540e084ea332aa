# A quota leaves out a shard on two silent servers

**Found by** the model that fixed [the case of one silent server](new-leader-oversells-a-quota-beside-a-silent-server.md). The simulator then showed it,
under a new leader and under the same one.

**How it showed.** A tenant has filled its quota. Both servers of one of its shards pause, and another of its heaps can then take what that
shard held. When they wake, the tenant is over its quota.

**Cause.** `add_pending` sized a missing copy by the largest that a live server reports, and such a shard has none.

**Fix.** Such a shard counts at its last known size, or at a guess, [as it does for the pool](silent-shards-room-is-sold-again.md).

**Test.** `SilentShard.CountsTowardItsQuota` and `.CountsTowardAQuotaThatWasFullAlready`. Without the fix, a tenant with a quota of 8.4 MB ends with 12.8 MB.

**Cost.** If a new leader has heard of none of a heap's shards, it guesses whole servers. A tenant with a smaller quota then cannot grow, and gets
`Unavailable`, until those servers return, are proved dead or are forgotten. 0.4.0 let it grow.
`Credit.KnownBugATinyHeapOnSilentServersStopsItsTenantUnderANewLeader` is expected to fail. That leader cannot tell a heap of 100 B from
one that fills the quota, so a cure needs sizes that outlast it. With the default of 64 shards, it takes a heap that lies on two servers, or the silence of nearly all that it has.
