# Undone move dangles beside consumer

**Found by** an independent, model-run test of the client library.

**How it showed.** Inside an update, a producer moves a job's payload to a queue, and then throws, as it would with
PoolFull. A consumer thread has popped and dropped it meanwhile. The job keeps its field, whose flushed object is freed.
There is no crash.

**Cause**, with lines as in 0.3.0: end_claim (src/containers/ownership/ownership.cpp:48-58) puts a free off only for the task that
made the move. The object is put in doubt when the update ends (open_claims.cpp:94), which is too late.

**Fix.** The consumer's claim waits for the move, as in
[moved-field-dangles-after-crash](moved-field-dangles-after-crash.md). If the update is undone, its field is an extra
owner, which takes that claim's place. So the object has one owner again, and can be freed.

**Test.** `LentClaimsTest.AnUpdateThatThrowsGetsBackWhatAConsumerDropped`.

**Cost.** A move takes one more spin lock as it opens and closes, and a free reads one more flag.

**Tried and failed.** Nothing.
