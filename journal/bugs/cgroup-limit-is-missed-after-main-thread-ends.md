# Cgroup limit is missed after main thread ends

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** After `pthread_exit` in main the budget no longer follows the cgroup, and the process is killed.

**Cause.** /proc/self is the first thread, and once that has ended, statm is all zeros and mountinfo cannot be read. So MemoryLimit::revise gives up each time, and a runtime that is made later finds no cgroup at all. Both orders are tried.

**Fix.** The files are read under `/proc/thread-self`. Those that stay open are opened by the runtime's background thread.

**Test.** `MemorySurroundingsDeathTest.TheLimitIsFollowedAfterTheFirstThreadEnds`.

**Cost.** None.

**Tried and failed.** Nothing.
