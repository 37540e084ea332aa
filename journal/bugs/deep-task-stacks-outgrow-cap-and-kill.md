# Deep task stacks outgrow the cap

**Found by** an independent, model-run test of the fixes to the runtime.

**How it showed.** Tasks that each use 64 KiB of stack can be spawned until the process is killed at a small cap.

**Cause.** StackRoom::revise (src/runtime/tasks/stack_room.hpp:28) admits a stack for each 32 KiB that is free, and the
next look at the process is 100 ms later, since the budget is nearly empty (src/runtime/engine.cpp:153-157).

**Fix.** A new stack counts at its full size until the next look has measured the process. Under a limit, the looks come
every 5 ms while stacks are being made. A task that goes deeper later is like any other allocation by the program.

**Test.** `BudgetTest.SpawnWaitsForAStackOrThrowsAtTheLimit`, with tasks that fill 192 KiB.

**Cost.** Under a limit, a burst of spawns pauses for a look each time that its full stacks would use up the free room.
The first pause can take 100 ms.

**Tried and failed.** Nothing.
