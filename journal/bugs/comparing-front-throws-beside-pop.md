# Comparing `front()` threw beside pops

**Found by** an independent, model-run test of the containers.

**How it showed.** `jobs.front() == "quit"` threw on a queue or a list that was never empty, while another thread popped.

**Cause.** Only a temporary stand-in looks for the successor of an element that has gone. `==`, `<=>` and assignment
took their operands by `const&`, which hid that they were temporaries.

**Fix.** Each has overloads for temporaries.

**Test.** `SequenceRaceTest.AFrontThatIsComparedOrAssignedGivesItsSuccessor`.

**Cost.** None.

**Tried and failed.** Nothing.
