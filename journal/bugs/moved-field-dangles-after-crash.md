# Moved field dangles after crash

**Found by** an independent, model-run test of the client library.

**How it showed.** Inside an update, a producer moves a job's payload to a queue. A consumer thread pops it, drops it
and flushes, and the process crashes before the update has ended. The flushed job comes back with a field whose object
is gone.

**Cause**, with lines as in 0.3.0: end_claim (src/containers/ownership.cpp:48-58) puts a free off only for the task that
made the move. It ignores a mark that another has open. The job is still clean, so the flush does not wait for it, and
releases the free.

**Fix.** None yet.

**Test.** `tests/known_bugs/moved-field-dangles-after-crash`, which is expected to fail.
