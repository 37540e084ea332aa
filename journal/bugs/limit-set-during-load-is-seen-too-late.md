# A limit set during a load is seen too late

**Found by** an independent, model-run test of the fixes to the runtime.

**How it showed.** A first cgroup limit that is set during a fast load can be seen too late, and the process is killed.

**Cause.** with no limit, the runtime looks only every 100 ms (src/runtime/engine.cpp:153-157), however fast it is
growing, and the load takes the other 60 MiB in less than that. The page may be the thing to correct.

**Fix.** None yet.

**Test.** `tests/known_bugs/limit-set-during-load-is-seen-too-late`, which is expected to fail.
