# The log outran its checkpoints, and filled the disk

**Found by** an independent, model-run test of the disks.

**How it showed.** Overwrites that saturated disks of 100 MB/s filled 3.3 times the capacity in 10 s. The pool then saved nothing more.

**Cause.** The log may have 32 MiB on its way to the disk and checkpoints only 2, and nothing slowed writes when those fell behind.

**Fix.** Once the log is 32 MiB past the size at which checkpoints go at full speed, writes are refused whenever a checkpoint has bytes on their way. A checkpoint that cannot begin therefore stops no write.

**Test.** `ArchiveTest.ALogThatHasOutrunItsCheckpointsWaitsForThem`.

**Cost.** Sustained writes are held to what the disk can also checkpoint.

**Tried and failed.** Nothing.
