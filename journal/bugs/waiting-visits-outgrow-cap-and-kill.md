# Waiting visits outgrow a memory cap

**Found by** an independent, model-run test.

**How it showed.** A service in a cgroup of 64 MiB started 14,000 visits a second, was cut off from the servers for 2 s, and was killed for memory.

**Cause,** from reading. Each waiting batch got a task if a mapping was to spare. A loop's calls also asked whether memory had room for the stack, in their own copy of the check.

**Fix.** Both ask `Scheduler::has_spare_stack`. The other batches stay in line, where their deadlines still hold.

**Test.** `LoopTest.WaitingVisitsStayInLineWhileMemoryHasNoRoomForStacks`, which fails without the fix. The script held on the fixed build.

**Cost.** Near the limit, a batch may wait in line behind others.
