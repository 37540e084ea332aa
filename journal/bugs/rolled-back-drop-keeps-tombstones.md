# A drop that was taken back kept tombstones for good

**Found by** the simulator with `--disks --clones --absences`, in one seed of 4,000.

**How it showed.** A server that had caught up kept a saved tombstone. No answer was wrong.

**Cause.** When its turn came to be forgotten, the tombstone lay in a table that an unsaved drop had taken. A rollback then brought that table back.

**Fix.** Tombstones are forgotten in such tables too.

**Test.** `CatchUp.ADropThatIsTakenBackLeavesNoTombstone`.
