# Busy workers slept after every request

**Found by** `farheap-bench hot-server`, whose workers slept over 2,000 times a second while 75% busy.

**Cause.** With a thousand heaps, a heartbeat runs for tens of milliseconds in short slices. Each one preempts a worker, which took that for
another program on its core, and stopped polling for up to 3 s.

**Fix.** The heartbeat counts its slices, and workers discount that many preemptions. [server-writes.md](../server-writes.md#a-thousand-heaps) has the figures.

**Test.** `PacerOnASharedCore.StopsPollingForOtherProgramsButNotForItsOwnHeartbeat`.
