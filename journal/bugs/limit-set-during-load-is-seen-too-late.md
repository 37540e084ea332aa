# A limit set during a load is seen too late

**Found by** an independent, model-run test of the fixes to the runtime.

**How it showed.** A first cgroup limit that is set during a fast load can be seen too late, and the process is killed.

**Cause.** with no limit, the runtime looks only every 100 ms (src/runtime/engine.cpp:153-157), however fast it is
growing, and the load takes the other 60 MiB in less than that. The page may be the thing to correct.

**Fix.** A default budget also reads the limits whenever it has grown by 2 MiB, or a 64th. A thread that gets four times
that far ahead of the last look pauses for the next (`growth_brake.hpp`).

**Test.** `BudgetTest.ADefaultBudgetTakesLittleMemoryBetweenTwoLooksAtItsLimit`.

**Cost.** Some hundreds of readings of the cgroup's files while a budget first fills.

**Tried and failed.** Nothing.
