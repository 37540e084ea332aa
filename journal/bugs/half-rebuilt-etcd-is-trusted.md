# A half rebuilt etcd was trusted

**Found by** the simulator, in one seed of about 170,000.

**How it showed.** A new owner read a value that had long been overwritten.

**Cause.** A leader with an empty etcd rebuilt an old record from a stale server, and waited for the others. It then restarted without its `state_dir`,
and heard nobody. Its etcd named no witnesses, so it took the pool for a new one, and trusted that record.

**Fix.** Records with no witnesses are trusted only once their holders have reported.

**Test.** `Hazard.RecordsThatWereRebuiltAndNeverWitnessedAreNotTrustedByTheNextLeader`.

**Cost.** The first new leader of a pool of 0.1 waits for the servers that hold copies.

**Tried and failed.** Nothing.
