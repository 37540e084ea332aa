# Deep task stacks outgrow the cap

**Found by** an independent, model-run test of the fixes to the runtime.

**How it showed.** Tasks that each use 64 KiB of stack can be spawned until the process is killed at a small cap.

**Cause.** StackRoom::revise (src/runtime/tasks/stack_room.hpp:28) admits a stack for each 32 KiB that is free, and the
next look at the process is 100 ms later, since the budget is nearly empty (src/runtime/engine.cpp:153-157).

**Fix.** None yet.

**Test.** `tests/known_bugs/deep-task-stacks-outgrow-cap-and-kill`, which is expected to fail.
