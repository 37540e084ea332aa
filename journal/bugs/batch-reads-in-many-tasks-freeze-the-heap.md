# Batch reads in many tasks freeze the heap

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** Thousands of tasks in `get_many` on a small budget freeze the heap, and then get a false `BudgetExceeded`.

**Promise.** B6 and CORE-27. A miss takes under 5 s, and BudgetExceeded means that guards hold the budget or that an object
is too large. TASK-5 allows about 32,000 tasks. No fault.
2,000 tasks of one thread each call get_many for 8 values of 1 KB, again and again, on a budget of 32 MiB. All that they
want at once is half of the budget. Within seconds no call ends any more, and calls then throw BudgetExceeded ("guards
pin the whole local budget"), though the program has no guard. Pipelines and loops get there too, once a few thousand
of their visits and writes have become tasks.
Cause (inferred): eviction leaves a fetched object alone, and does not move it, while it is unused and its key is
"awaited" (BlockSweeper::check_locked, src/runtime/memory/sweep.cpp). AwaitedKeys has only 512 counts for all keys
(src/runtime/memory/awaited_keys.hpp), so with 2,000 waiters every key seems awaited. Each batch's later keys then pin
their segments while the task waits for room for an earlier one, and nobody stops waiting.
The control has 200 tasks. 10,000 tasks that call plain get, and so fetch nothing ahead, are fine too.

**A fix to try.** Keep the awaited keys exactly, or let a sweep move or drop such an object once room is short.

**Fix.** None yet.

**Test.** `tests/known_bugs/batch-reads-in-many-tasks-freeze-the-heap`, which is expected to fail.
