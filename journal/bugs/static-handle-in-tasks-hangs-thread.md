# Static handle in tasks hangs thread

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** `static auto m = heap.root<M>("m")` in a function that two tasks call. It hangs for ever.

**Cause,** from reading. root() gives way on a miss (src/runtime/tasks/scheduler.cpp:229-237) while the C++ runtime holds the variable's guard, and the second task blocks the thread on that guard. Nothing notices a thread whose waiting tasks never run.

**Fix.** None. The guard belongs to the C++ runtime, which tells a library nothing.

**Test.** `tests/known_bugs/static-handle-in-tasks-hangs-thread`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** Three were weighed, and none was built. If `root()` blocked its thread, it would deadlock with a task that holds a guard, stop an event loop in an outage, and not help a static that is initialised by any other call. A watchdog cannot tell this from a task that blocks on purpose. Replacing `__cxa_guard_acquire` would change every static in the program, and clash with the sanitizers.
