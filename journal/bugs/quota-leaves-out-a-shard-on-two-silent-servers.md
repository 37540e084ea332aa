# A quota leaves out a shard on two silent servers

**Found by** the model that fixed [the case of one silent server](new-leader-oversells-a-quota-beside-a-silent-server.md). The simulator then showed it,
under a new leader and under the same one.

**How it shows.** A tenant has filled its quota. Both servers of one of its shards pause, and another of its heaps can then take what that
shard held. When they wake, the tenant is over its quota.

**Cause.** `add_pending` sizes a missing copy by the largest that a live server reports, and such a shard has none.

**Fix.** None, and none was tried. A leader could keep the last size that it heard, but a new one has heard none.

**Test.** `Credit.KnownBugAQuotaLeavesOutAShardWhoseServersAreBothSilent`, which is expected to fail.
