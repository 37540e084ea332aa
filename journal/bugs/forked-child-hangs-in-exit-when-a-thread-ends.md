# Forked child hangs in exit when a thread ends

**Found by** an independent, model-run test of the library.

**How it showed.** A process forks just as a thread ends whose guard outlives it. The child's `exit` waits for ever.

**Cause,** from reading: each such thread's end calls __cxa_atexit and __cxa_finalize (src/runtime/memory/abandoned_pins.cpp:78), and a fork can come while it has that lock.

**Fix.** None yet.

**Test.** `tests/known_bugs/forked-child-hangs-in-exit-when-a-thread-ends`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
