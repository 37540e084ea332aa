# Moved field dangles after crash

**Found by** an independent, model-run test of the client library.

**How it showed.** Inside an update, a producer moves a job's payload to a queue. A consumer thread pops it, drops it
and flushes, and the process crashes before the update has ended. The flushed job comes back with a field whose object
is gone.

**Cause**, with lines as in 0.3.0: end_claim (src/containers/ownership/ownership.cpp:48-58) puts a free off only for the task that
made the move. It ignores a mark that another has open. The job is still clean, so the flush does not wait for it, and
releases the free.

**Fix.** The rule is now that no object is freed while a saved value, or one that an open write may go back to, owns it.
Each heap lists the moves that are open (`unsettled_claims.hpp`). Whoever ends the last claim on such an object leaves
it there, and the mover ends it when its writes are over.

**Test.** `LentClaimsTest.ACrashInTheUpdateFindsWhatAConsumerDropped` and
`AnUpdateThatReturnsFreesWhatAConsumerDropped`.

**Cost.** A move takes one more spin lock as it opens and closes, and a free reads one more flag.

**Tried and failed.** Nothing. Waiting for every open mark, and not just for moves, would have starved the frees of a
busy shared object.
