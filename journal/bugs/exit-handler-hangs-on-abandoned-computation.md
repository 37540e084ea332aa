# An exit handler hung on an abandoned computation

**Found by** an independent, model-run test of [the fix for waiting tasks](exit-beside-waiting-task-loses-writes.md).

**How it showed.** A task was in `Cache::get_or_compute` at the exit. A handler that asked for the same key hung for ever.

**Cause.** Callers wait for the one that is computing a key, and nothing ended its flight.

**Fix.** The exit ends the flight. Those who are waiting for it get `Unavailable`, and later callers compute afresh.

**Test.** `ExitHandlerTest.CanRepeatTheCallsThatTasksWereIn`.

**Cost.** None.

**Tried and failed.** Nothing.
