# Static handle in tasks hangs thread

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** `static auto m = heap.root<M>("m")` in a function that two tasks call. It hangs for ever.

**Cause,** from reading. root() gives way on a miss (src/runtime/tasks/scheduler.cpp:229-237) while the C++ runtime holds the variable's guard, and the second task blocks the thread on that guard. Nothing notices a thread whose waiting tasks never run.

**Fix.** None yet. One to try: A watchdog that names it, or let `root()` block the thread.

**Test.** `tests/known_bugs/static-handle-in-tasks-hangs-thread`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
