# A passing sync error in a checkpoint filled the disk for good

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** Syncs failed for 0.3 s while only checkpoints were being written. The log was never cut again, and filled its disk.

**Cause,** from reading. A checkpoint that is given up keeps its claim until its unfinished file is removed. That removal failed too, and was never tried again.

**Fix.** It is tried again each second.

**Test.** `ArchiveTest.CutsTheLogAfterACheckpointCouldBeNeitherSyncedNorRemoved`.

**Cost.** None.
