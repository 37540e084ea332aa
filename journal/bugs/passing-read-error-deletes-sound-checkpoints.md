# A read error that passed deleted sound checkpoints

**Found by** an independent, model-run test of the disks.

**How it showed.** After a power cut, reads of the checkpoints gave EIO for one start of each server. At the next start every read
worked, and the heap was gone.

**Cause.** A failed read gave zeros, so the checkpoint counted as damaged. The loader removed it with no proof of another copy.

**Fix.** `Disk::read` throws `Unreadable`. A copy whose checkpoint does not load is missing for that start, but keeps its files
and its place in each census. A later start loads it, and has it follow the records that it missed. Only a record gives it up, and
the file is then renamed. See [the design](../unknown-is-never-empty.md).

**Test.** `UnknownCopy.ComesBackWholeOnceItsCheckpointCanBeRead`, `UnknownCopy.IsRefilledAndItsUnreadCheckpointIsSetAside`, and
the simulator's reads that fail for one start.

**Cost.** Disk space: the copy's segments until it is given up, and its checkpoint until an operator deletes that.

**Tried and failed.** Keeping only the file was ruled out on paper. The next census would leave the copy out, and its segments
would be cut.
