# A hung plug-in stalled every heap

**Found by** an independent, model-run test of the plug-ins' process.

**How it showed.** A plug-in that hung blocked its worker for 10 s at a time, and other heaps' misses waited for that.

**Cause.** A worker, which also serves reads, waited up to 10 s for each answer of its plug-in process.

**Fix.** A job waits 0.2 ms for an answer, and then gives way. Each instance has a process to itself, and plug-in jobs have a queue of their
own, so scans and other heaps' calls go on. After a hang, the heap's requests that were waiting are refused, and sent again only if their
call is still running.

**Test.** `AgentCallTest.APlugInThatHangsHoldsUpNoOtherRequest`.

**Cost.** One more system call for each object, and up to four processes for each worker, each with its own global state.

**Tried and failed.** Nothing.
