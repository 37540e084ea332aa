# A loop's backlog took every mapping, and the process aborted

**Found by** a model's test of event loops: 60,000 erasures with a deadline of 3 s, in a paused pool.

**How it showed.** `std::terminate` inside `Loop::poll`.

**Cause.** Each waiting call got a task, and each stack takes two of the 65,530 mappings that Linux allows. The loop meant to fail
the call that got no stack, but with no mapping left, the error could not be allocated. Waiting batches had no bound either.

**Fix.** Once the process has 16,384 stacks, calls and batches stay in line, where their deadlines still end them.

**Test.** `LoopTest.ABacklogStaysInLineOnceStacksHaveHalfOfTheMappings`.

**Cost.** In such a backlog, the heap's timeout counts only from when a call or batch leaves the line.

**Tried and failed.** Nothing.
