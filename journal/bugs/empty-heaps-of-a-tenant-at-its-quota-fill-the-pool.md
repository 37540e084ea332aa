# Empty heaps of a tenant at its quota fill the pool

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A tenant at a quota of 2 MiB opens and closes 475 heaps. A pool of 240 MiB is full for everyone. Each heap is counted at about 300 KiB a server, where server.md says 50.

**Cause.** A new heap was checked against the pool only, and the servers' memory for it is booked to no tenant.

**Fix.** A quota allows 16 heaps, and one more for each MiB. Past that, a new heap gets `PoolFull`.

**Test.** `RoomOfOthers.IsNotTakenByTheEmptyHeapsOfATenantWithAQuota`.

**Cost.** That memory still comes on top of the quota: about half as much again, on three servers.

**Tried and failed.** Taking it out of the quota was not built: an upgrade would put tenants past theirs.
