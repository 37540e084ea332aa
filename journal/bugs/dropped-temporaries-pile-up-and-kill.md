# Dropped temporaries pile up and kill

**Found by** an independent, model-run test of the runtime.

**How it showed.** A loop that makes and drops a small scratch map for each query slows to a few hundred a second, and
grows until the kernel kills it, in a healthy pool and with only one temporary ever in use.

**Cause**, with lines as in 0.3.0: each dropped temporary gets a background task with its own stack, and a barrier round
of its own (Catalog::recycle, src/runtime/heap/catalog.cpp; Barrier::flush_container). Rounds go one at a time, nothing
paces make_temporary, and every waiting task is polled on each turn of the background thread (Scheduler::run_round), so
a backlog slows its own draining.

**Fix.** One `Recycler` queues dropped temporaries, and at most 64 background tasks empty them, sharing their round
trips. Behind a backlog of 256, making a temporary waits up to 20 ms for an empty one.

**Test.** `BudgetTest.DroppedTemporariesWaitInLineWithoutStacks`.

**Cost.** A loop of temporaries is paced by the pool.

**Tried and failed.** Nothing.
