# Loop writes of one key add up their timeouts

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** In an outage, a loop's writes of one key add up their timeouts.

**Promise.** LOOP-4 and CORE-13. A call waits the timeout for the pool, and for a loop's operation "the heap's timeout applies
as well" (docs/guides/services.md).
The pool pauses. A loop has ten inserts of one remote key, all made at once, with a timeout of 2 s. They fail one by one,
2 s apart. With the default timeout and a popular key, a request waits for as long as the outage lasts.
Cause (from reading):
a write that waits in its key's line has no clock, and starts a whole timeout when its turn comes
(LoopDriver::start_write, src/runtime/pipeline/loop_driver.cpp). Only visits have Settled::fail_overdue_in_line.
The control gives the ten inserts different keys.

**A fix to try.** Hand the time in line (PlaceInLine::waits_since) to the write's Patience, as lock_in_line does.

**Fix.** None yet.

**Test.** `tests/known_bugs/loop-writes-of-one-key-add-up-their-timeouts`, which is expected to fail.
