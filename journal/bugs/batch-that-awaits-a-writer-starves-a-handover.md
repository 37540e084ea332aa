# A batch that awaited a writer starved a handover

**Found by** an independent, model-run test of the write gate.

**How it showed.** A batch's callback waited for a task that wrote. The new process got `HeapInUse` after 30 s.

**Cause.** The task waited outside the gate and the batch inside, so it never drained. Once the try was called off, the next batch began.

**Fix.** After a drain that stalls, the gate lets in all but the callers that were inside. Those wait once they have left, and the gate then shuts again. That stage ends after 1 s, and twice as late each time, since one that waits may hold what another needs.

**Test.** `HandoverTraffic.EndsBesideUpdatesThatWaitForAnotherThreadsWrite`.

**Cost.** None while no handover is asked for.

**Tried and failed.** Letting a task pass if its spawner is inside was rejected on paper: it does nothing for threads and mutexes.
