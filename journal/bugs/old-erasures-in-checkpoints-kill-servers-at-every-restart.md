# Old erasures killed servers at every restart

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** Ten jobs each erased five million keys. The servers held under 1 MiB, and were killed for memory at every start.

**Cause,** from reading. A checkpoint has the tombstones that its copy had yet to forget. The loader forgot them only at a later entry of that copy, and an idle one has none.

**Fix.** They are forgotten once the log has been replayed past the checkpoint's end. Checkpoints are loaded ahead of the log only while such tombstones are under 16 MiB. The files are unchanged, so those of 0.7.0 load too.

**Test.** `LoadMemory.AnIdleCopysCheckpointLosesItsTombstones`.

**Cost.** With many tombstones, fewer workers load at once.
