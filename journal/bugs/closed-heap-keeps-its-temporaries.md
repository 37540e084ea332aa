# A closed heap kept its temporaries

**How it showed.** A job closed its heap with a query's result still in scope. The heap held 280 MiB with no roots, and the next job, on another heap, got `PoolFull`.

**Cause.** Only the next owner freed temporaries that still had a handle.

**Fix.** A session drops them as it closes, for at most 3 s. It first fails every read, so no other thread finds one empty. They stay on the list of garbage, so the next owner finishes what an outage stopped.

**Still open.** After a crash, or an `exit` with the heap open, they stay until the next open. At the exit, other threads and later handlers may still read them, and servers do not know which containers are temporary.

**Test.** `LiveTemporary.LeavesThePoolWhenItsHeapCloses`. `LiveTemporary.KnownBugStaysInThePoolAfterACrash` shows what is left.
