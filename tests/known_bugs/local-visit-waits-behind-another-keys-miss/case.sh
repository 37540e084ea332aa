# shellcheck shell=bash
# Kind: other.
# Promise: B5 and CORE-13. "Accesses to local objects never wait on the network", and while the pool is cut off, local
# objects work. PIPE-8 gives visits of different keys no order.
# The pool pauses. One batch reads a remote key and a local one, which another thread's update holds for 100 ms. A second
# later nobody holds the local key, and get() reads it at once. But a new batch that reads only that key waits for the
# rest of the outage, up to the whole timeout. So does every later visit of that key through this pipeline, and a loop's
# writes of it.
# Cause (from reading):
# visits that have waited 5 to 10 ms go to one task for each batch, which makes them one after another
# (Stragglers::serve, src/runtime/pipeline/stragglers.cpp). The local visit is behind the miss there, and stays the first
# of its key's line meanwhile (KeyLines). When the miss times out, the local visit fails too, without having been tried.
# The control starts the first two visits as two batches.
# A fix to try: Let that task wait for whichever of its visits can go on, or send a visit that was only busy round again.
# timing
pool
prog "$(triggered && echo together || echo apart)" >out 2>&1 &
job=$!
wait_for 20 test -e opened || unclear "the program did not start"
kill -STOP "${server_at[@]}"
touch paused
wait $job
case $? in 0) holds "$(cat out)" ;; 10) bug "$(cat out)" ;; *) unclear "the program failed: $(tail -n 1 out)" ;; esac
