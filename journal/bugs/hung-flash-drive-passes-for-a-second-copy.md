# A hung drive passed for a second copy

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** A drive hung in a pool that was only read. The pool said healthy and counted no error, and one death then lost data.

**Cause,** from reading. Only the worker knew that a read was stalled. The first fix changed nothing, and the kernel then showed why: on the test's FUSE file the worker itself hung, in `io_uring_submit`.

**Fix.** Where a file refuses `RWF_NOWAIT`, reads go to the kernel's threads, as writes do. A read that has hung for 5 s is counted as an error and reported, and the server's copies are replaced, by [the rule](../drive-errors.md).

**Test.** `Flash.AReadThatHangsIsReportedAndCountedAsAnError`, and `FailedFlash.*`. No test mounts such a file.

**Cost.** A drive that stalls for 5 s costs a repair.
