# A checkpoint could rot unseen

**Found by** a model's reading of the manual, which admitted it. It was never seen on a real pool.

**How it showed.** It did not, until a start. A copy that took no writes kept one checkpoint for as long as its server ran. After months, a power cut could find both of a shard's files damaged, in a pool that had said healthy.

**Cause.** Files are read only at a start, and were replaced only when the log grew.

**Fix.** A week after its start, and each week from then, a server writes every copy out again and gives up the older segments. It is the ordinary cutting of the log, at its ordinary pace. An idle copy first logs an entry that changes nothing, since a checkpoint is named after its copy's last entry. That does not raise the sync count, and the format is the same.

**Test.** `ArchiveTest.AnIdleDisksRottenFilesAreReplacedWithinAWeek` and `ComesBackFromAPowerCutAtAnyStepOfARenewal`, on the simulated disk and clock. It was not run on real processes, where the week cannot be shortened.

**Cost.** An idle disk writes its stored bytes once a week, at 16 MB/s by the code. A value that has gone bad in memory since the last pass of scrubbing replaces a sound one on the disk, as in any checkpoint.

**Ruled out,** on paper. Reading the files back would tell an operator that a drive is rotting, and write less. But reads of the disk block, so it needs a thread of its own, which would race with the removal of files, and it would still need this rewriting as its remedy.

**Left.** Damage within the week is still unseen, and nothing reports a drive that spoils what it is given. Nor is the identity file replaced.
