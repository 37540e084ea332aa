# Each thread kept a freed large buffer

**Symptom.** Twelve threads that change values of 4 MB under a budget of 64 MiB peaked at 83 to 112 MiB on three cores, where 0.4.0 took 75 to 83.
`BudgetTest.HoldsWhileManyThreadsWriteLargeObjects`, which allows 96, failed 5 of 38 runs on crowded cores.

**Cause.** The program's threads now evict and run the event loop, so they make the buffers that a large value passes through. `malloc` keeps a freed one in
each thread's arena: `mallinfo2` showed up to 38 MiB free.

**Fix.** From 1 MiB up, the outbox's copy, a frame's buffer and a reply that waits for room all give their pages back. With only the first two, one run in 24 took 118 MiB.
With all three, 48 runs took 76 to 84. The test is unchanged. The cost of the page faults was not timed.
