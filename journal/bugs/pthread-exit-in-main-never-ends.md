# A program whose `main` called `pthread_exit` never ended

**Found by** an independent, model-run test of the clients.

**How it showed.** `main` starts a worker and calls `pthread_exit`. With a heap open, the process outlives the worker, never
flushes, and ignores SIGTERM. SIGKILL loses the worker's writes.

**Cause.** Such a process exits with its last thread, and the runtime's background thread never ends. It blocks every signal.

**Fix.** When the first thread ends so, a watcher starts. It calls `exit(0)` once the kernel counts no threads but it and the
background ones. It needs `/proc`.

**Test.** `Exit.ComesWithTheProgramsLastThread`.

**Cost.** Such a process has one more thread, which looks every 50 ms.

**Tried and failed.** Nothing.
