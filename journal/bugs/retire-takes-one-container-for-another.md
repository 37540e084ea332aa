# Retire takes one container for another

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** Two containers on a host are both `PROGRAM-1`. One's return counts for both, so the other is shut out with no `--force`.

**Cause,** from reading. A process is known by tenant, host and PROGRAM-PID (apps/farheap/rotation_commands.cpp:110-112; src/transport/fault_injector.cpp:25), so one's return counts for both.

**Fix.** None yet. One to try: Send a random ID for each process.

**Test.** `tests/known_bugs/retire-takes-one-container-for-another`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
