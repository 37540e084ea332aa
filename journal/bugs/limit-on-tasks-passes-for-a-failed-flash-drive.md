# A limit on tasks passed for a failed drive

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** Two servers were at `pids.max` when they first spilled. Both exited, with sound drives.

**Cause,** from reading. The kernel could start no thread for a write, and the error counted against the drive.

**Fix.** Failed writes only stall the writer, and each kind of error is logged once. A ring that can be made but not entered, as under a filter on system calls, is no longer used.

**Test.** `Flash.FailedWritesSayNothingAgainstWhatHasSpilled`. No test sets a limit on tasks.

**Cost.** None.
