# Locked memory splits into mappings before Linux 5.18

**Open.**

**Found by** an independent, model-run test of [the fix for those kernels](mlockall-aborts-before-linux-5-18.md).

**How it showed.** Under `mlockall`, a budget of 512 MiB took about 1,500 mappings, against under 100. A process may have 65,530, and it aborts once none is left. A seccomp filter stood in for the kernel.

**Cause.** `Mapping::release` locks a range again with `MLOCK_ONFAULT`, which its neighbours lack, so the kernel cannot join them.

**Test.** `MemorySurroundingsTest.KnownBugEachHoleThatTheyLeaveIsAMapping`, with the same filter.

**A fix to try.** Lock the whole mapping with that flag, once. It needs a flag in each `Mapping`. An old kernel walks every page for that call, and none was at hand to measure the pause.
