# Task stacks outgrow cap and kill

**Found by** an independent, model-run test of the runtime.

**How it showed.** Under a cap of 64 MiB and the default budget, spawn() goes on making stacks after the budget has
shrunk to its floor, and the process is killed, far below the 32,000 tasks at which spawn throws.

**Cause**, with lines as in 0.3.0: Scheduler::spawn (src/runtime/tasks/scheduler.cpp) neither charges a stack, nor
waits, nor refuses.

**Fix.** None yet.

**Test.** `tests/known_bugs/task-stacks-outgrow-cap-and-kill`, which is expected to fail.
