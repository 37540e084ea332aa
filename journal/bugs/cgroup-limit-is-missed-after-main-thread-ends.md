# Cgroup limit is missed after main thread ends

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** After `pthread_exit` in main the budget no longer follows the cgroup, and the process is killed.

**Cause,** from reading. /proc/self is the first thread, and once that has ended, statm is all zeros and mountinfo cannot be read. So MemoryLimit::revise gives up each time (src/runtime/memory/memory_limit.cpp:75,115), and a runtime that is made later finds no cgroup at all (src/base/cgroup.cpp:36,78). Both orders are tried.

**Fix.** None yet. One to try: Read a live thread's files under /proc.

**Test.** `tests/known_bugs/cgroup-limit-is-missed-after-main-thread-ends`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
