# Budget stops shrinking without spare descriptor

**Found by** an independent, model-run test of the wire protocol and surroundings.

**How it showed.** A program in a 256 MiB cgroup is at its descriptor limit, as a server is in a burst of connections,
and its own memory grows by 20 MiB a second. The budget stays where it was, and the kernel kills the process.

**Cause**, with lines as in 0.3.0: src/runtime/memory/memory_limit.cpp:32 and src/base/cgroup.cpp:51,57 open their files
anew for each look, and memory_limit.cpp:88 skips the look when that fails.

**Fix.** `KernelFiles` keeps the process's and the cgroup's files open, and reads them again with `pread`.

**Test.** `CgroupTest.ADefaultBudgetShrinksWithNoDescriptorToSpare`.

**Cost.** A default runtime holds two descriptors, and two or three for each level of its cgroup.

**Tried and failed.** Nothing.
