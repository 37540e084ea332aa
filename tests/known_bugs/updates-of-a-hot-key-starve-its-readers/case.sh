# shellcheck shell=bash
# Kind: hang, and then a false error.
# Promise: B7 and CORE-35. A query has 200 us, and a call throws Unavailable only if "a guard did not end in time"
# (docs/reference/library.md). No fault, and the key is local throughout.
# One thread keeps updating one key through a pipeline. Each update takes 50 us. Another thread's get of that key waits for
# many seconds. At times that is the whole timeout, and it throws "a guard or an update has kept this object for 30s".
# WAY=plain shows the same with HashMap::update. With three such pipelines and a timeout of 5 s, their own batches failed
# too. Visitors of 2 us then still held a get up for 3 s.
# Cause (from reading):
# a waiter only polls for a moment at which the object is free, and sleeps for 2 to 50 ms between looks
# (CoreSpace::wait_for_pin, src/runtime/heap/space_pin.cpp, and back_off, src/runtime/tasks/scheduler.cpp). It marks the
# entry kAskedFor, but PinTable::try_write takes the lock again at once, and clears the mark.
# The control updates another key.
# A fix to try: A writer that ends on an entry that was asked for leaves it to the waiters, as ChunkTurns does for sequences.
# timing
pool
out=$(prog "$(triggered && echo 1 || echo 2)" "${WAY:-pipeline}" 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
