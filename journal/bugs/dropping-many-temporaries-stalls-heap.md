# Dropping many temporaries stalls heap

**Found by** an independent, model-run test of the runtime.

**How it showed.** After 25,000 temporaries of one entry are dropped together, a flush of one key throws Unavailable at
the 30 s timeout, and blames the pool. So does close(), and ~Heap then gives up on the heap's writes.

**Cause**, with lines as in 0.3.0: each dropped temporary gets a background task and a barrier round of its own
(Catalog::recycle, src/runtime/heap/catalog.cpp). The flush queues behind all of those rounds (Barrier::request), and
each is slowed by the polling of all the other tasks (Scheduler::run_round), so the time is quadratic.

**Fix.** One `Recycler` queues dropped temporaries, and at most 64 background tasks empty them, sharing their round
trips. Behind a backlog of 256, making a temporary waits up to 20 ms for an empty one. A flush waits behind none of the
queue.

**Test.** `BudgetTest.DroppedTemporariesWaitInLineWithoutStacks`.

**Cost.** None.

**Tried and failed.** Nothing.
