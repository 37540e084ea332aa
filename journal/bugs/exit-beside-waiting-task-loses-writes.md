# An exit beside a waiting task loses writes

**Found by** an independent, model-run test of the fixes to the runtime.

**How it showed.** `exit(0)` while a task waits in a push, pop or `Cache::put` waits out the timeout, and loses
unflushed writes. The status is 74.

**Cause.** a pop keeps the sequence's lock across its miss (src/containers/sequence_ends.cpp). Task::abandon
(src/runtime/tasks/scheduler.cpp:110) releases only pins and an update's stage. So the last barrier waits for that lock
in flush_attachments (src/runtime/write_back/barrier.cpp, save_heap), before it has saved any object.

**Fix.** None yet.

**Test.** `tests/known_bugs/exit-beside-waiting-task-loses-writes`, which is expected to fail.
