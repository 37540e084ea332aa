# A finished import was deleted after etcd was lost

**Found by** an independent, model-run test of the coordinators.

**How it showed.** The coordinator and etcd died just after telling an import or clone that its heap had its name. A leader with an empty etcd then removed the heap as abandoned.

**Cause.** The answer went out together with the record that had the name, and the servers never got that.

**Fix.** The leader has the caller ask again until two of the heap's servers have reported that record.

**Test.** `Removal.AnImportSucceedsOnlyOnceItsNameWouldOutliveEtcd`.

**Cost.** An import or clone ends up to a heartbeat, 250 ms, later. Not measured.

**Tried and failed.** Nothing.
