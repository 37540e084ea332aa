# Task stacks outgrow cap and kill

**Found by** an independent, model-run test of the runtime.

**How it showed.** Under a cap of 64 MiB and the default budget, spawn() goes on making stacks after the budget has
shrunk to its floor, and the process is killed, far below the 32,000 tasks at which spawn throws.

**Cause**, with lines as in 0.3.0: Scheduler::spawn (src/runtime/tasks/scheduler.cpp) neither charges a stack, nor
waits, nor refuses.

**Fix.** Each look at the limit works out how many more stacks fit: now, within half of the margin, and in all, once the
budget is at its floor and each stack has gone 16 KiB deeper. Past that, `spawn` waits for one of its thread's tasks to
end, and throws `BudgetExceeded` after 3 s. The stacks' page tables count against the budget too.

**Test.** `BudgetTest.SpawnWaitsForAStackOrThrowsAtTheLimit`. `Bench.DirtyStorm` has its 4,096 tasks again.

**Cost.** Near the limit, `spawn` waits. A default budget is 2 KiB smaller for each stack. A runtime whose budget is set
looks at the limit too, ten times a second.

**Tried and failed.** Nothing.
