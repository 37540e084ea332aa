# Empty heaps of a tenant at its quota fill the pool

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A tenant at a quota of 2 MiB opens and closes 475 heaps. A pool of 240 MiB is full for everyone. Each heap is counted at about 300 KiB a server, where server.md says 50.

**Cause,** from reading. A new heap is checked against the pool only (src/coordinator/ownership.cpp:48-68), and the servers' memory for it is booked to no tenant (src/server/replica/ledger.cpp:60-65,168).

**Fix.** None yet. One to try: Charge it, and refuse a new heap at the quota.

**Test.** `tests/known_bugs/empty-heaps-of-a-tenant-at-its-quota-fill-the-pool`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
