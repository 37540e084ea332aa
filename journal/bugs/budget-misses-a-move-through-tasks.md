# The budget misses a move through cgroup v1's `tasks`

**Found by** an independent, model-run test of 0.6.0.

**How it showed.** After `echo PID > tasks` into a group of 256 MiB, the budget stayed at half of the machine, and the process was killed.

**Cause.** That moves only the first thread, and Linux charges all memory to that thread's group. Since [an earlier fix](cgroup-limit-is-missed-after-main-thread-ends.md), the runtime asked for the group of its own thread.

**Fix.** The first thread's group counts while that thread lives, and the asking thread's after that. Both are watched. They are also read before the group is looked up, where a second move in between used to be missed for good.

**Test.** `CgroupTest.ADefaultBudgetFollowsTheFirstThreadsGroupWhileThatThreadLives`.

**Cost.** One more descriptor, read every 50 ms.

**Tried and failed.** Nothing.
