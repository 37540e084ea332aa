# Frame calls add up their timeouts

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** In an outage, calls on one frame add up their timeouts.

**Promise.** CORE-13 and DF-16. HeapOptions::timeout is "how long a call waits for the pool before it throws Unavailable", and a
query's wait for a silent pool lasts that long.
The pool is paused. Twelve threads append to one frame, and twelve read one join that has not run. Each waits out the timeouts of those
before it, and then its own.
The other containers count a call's time in line.
Cause (from reading): FrameState::Turn (src/frame/query/frame_state.cpp) and DeferredJoin::finish and part_with
(src/frame/query/deferred_join.cpp) take their locks with no deadline, where containers use OpenHeap::lock_in_line.
The control gives each thread a frame and a join of its own, in the same outage.

**A fix to try.** Take both locks with lock_in_line.

**Fix.** None yet.

**Test.** `tests/known_bugs/frame-calls-add-up-their-timeouts`, which is expected to fail.
