# Forked child hangs in exit when a thread ends

**Found by** an independent, model-run test of the library.

**How it showed.** A process forks just as a thread ends whose guard outlives it. The child's `exit` waits for ever.

**Cause,** from reading: each such thread's end calls __cxa_atexit and __cxa_finalize (src/runtime/memory/abandoned_pins.cpp:78), and a fork can come while it has that lock.

**Fix.** Both calls hold off forks. Before glibc 2.36, as a model recalls it, a fork keeps a lock that `__cxa_finalize` needs while its handlers run. So there the exit handler is left in place. That branch was not run.

**Test.** `ForkTest.WaitsForAnEndingThreadThatIsChangingTheExitHandlers`.

**Cost.** With an older glibc, an entry in its list for each such thread.

**Tried and failed.** Nothing.
