# Mlockall aborts before linux 5 18

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A program with `mlockall` aborts on Linux 5.14 to 5.17, which install.md allows. A seccomp filter stands in for the kernel.

**Cause.** Mapping::release checks that MADV_DONTNEED_LOCKED succeeds, and that came with Linux 5.18. No such kernel is run here: old-kernel.cpp is a seccomp filter that answers that one advice with EINVAL, as they do.

**Fix.** Where the kernel refuses that advice, the range is unlocked, dropped, and locked again for its next use.

**Test.** `MemorySurroundingsTest.LockedPagesAreGivenBackBeforeLinux518`, with the same filter.

**Cost.** On those kernels, three more system calls for each range.

**Tried and failed.** Nothing.
