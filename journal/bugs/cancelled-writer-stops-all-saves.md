# A cancelled writer stops all saves

**Found by** an independent, model-run test of 0.4.0.

**How it showed.** After `pthread_cancel` of a thread that was in `put`, every `flush()` threw `Unavailable` in a healthy pool.

**Cause.** A paced writer sends a slice for the background thread, and `send` is a cancellation point. The unwinding left the slice
unfinished for good. A cancellation in any destructor or task would have ended the process.

**Fix.** The library reaches a cancellation point only in an `Uncancellable` scope. Waits, tasks, opening a heap and CSV calls have one
round all that they do, which covers other libraries. `scripts/check_process_state.py` fails on such a call outside one. Its first version looked only at whole
files, and missed a `connect` that the test then found.

**Test.** `CancellationTest.WaitsForTheProgramsOwnCancellationPoint` runs a whole program with a request pending.

**Cost.** Two atomic operations beside a system call, a wait or a spawn.

**Rejected, by reading.** A scope in every public call costs those two on each hit. Turning cancellation off at a thread's first call would
disable the program's own. Renaming the calls at link time misses those inside libstdc++ and OpenSSL.
