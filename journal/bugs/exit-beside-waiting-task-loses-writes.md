# An exit beside a waiting task loses writes

**Found by** an independent, model-run test of the fixes to the runtime.

**How it showed.** `exit(0)` while a task waits in a push, pop or `Cache::put` waits out the timeout, and loses
unflushed writes. The status is 74.

**Cause.** a pop keeps the sequence's lock across its miss (src/containers/sequence/sequence_ends.cpp). Task::abandon
(src/runtime/tasks/scheduler.cpp:110) releases only pins and an update's stage. So the last barrier waits for that lock
in flush_attachments (src/runtime/write_back/barrier.cpp, save_heap), before it has saved any object.

**Fix.** An abandoned call stands at a wait, where `Unavailable` may come too, so its container is in order. `exit` therefore
gives up what such calls hold (`abandoned_calls.hpp`): the library's locks, range leases, a writer's place in line, and a
cache's victim in hand. A rearrangement is left to be undone, as after an exception. If another thread holds up a
container until the timeout, every object that no guard holds is still saved.

**Test.** `ExitHandlerTest.NeedsNoLockThatAWaitingTaskHas` and `SavesEveryObjectThoughAnotherThreadHoldsUpAContainer`.

**Cost.** A container's lock is put on its thread's list while a slow path holds it. A `Mutex` has 16 bytes.

**Tried and failed.** Nothing was built for running the tasks on: a pop that ended would lose its element, since the
program never sees it. The program's own mutexes stay locked, since nothing is known of what they guard.
