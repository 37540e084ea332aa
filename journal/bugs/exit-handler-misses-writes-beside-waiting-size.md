# An exit handler missed writes beside a waiting count

**Found by** an independent, model-run test of [the fix for waiting tasks](exit-beside-waiting-task-loses-writes.md).

**How it showed.** A task was waiting in `size()` at the exit. A handler's `size()` or loop then left out finished writes.

**Cause.** `Space::save_all` marks the map as saved before it saves it, and undoes that if it fails. The exit gave up its
lock, but did not undo the mark.

**Fix.** Whatever a call puts right when a wait fails is now a `CallCleanup`, which the exit runs too: that mark, a cache's
claimed bytes, credit and line, a closed gate, a demand for room, and a free under way. A frame's turn to append is given up too.

**Test.** `ExitHandlerTest.CanRepeatTheCallsThatTasksWereIn`.

**Cost.** Each of those scopes is put on its thread's list.

**Tried and failed.** Nothing.
