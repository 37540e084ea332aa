# One tenant's erasures took the pool past its quota

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** A tenant with a quota of 256 MiB kept a sliding window of 165 MiB, and took 650 MiB or more of the pool.

**Cause,** from reading. [The same backlog of tombstones](sliding-windows-collapse-a-sound-pool-with-resent-writes.md), which no tenant is charged for.

**Fix.** There is no longer such a backlog. In one run the tenant took up to 145 MiB. Tombstones that a repair or a checkpoint holds back still count against no tenant.

**Test.** `ErasurePace.TombstonesGoAsFastAsTheyCome`.

**Cost.** As for that bug.
