# shellcheck shell=bash
# Kind: broken promise.
# Promise: docs/guides/services.md: no call of a Loop or LoopPipeline blocks its thread on the pool.
# A thread has two loops. With the servers paused, it drops an erase of a remote key on one, and visits that key through the
# other with a deadline of 5 ms. try_visit() itself blocks for the heap's whole timeout.
# Cause: Batches::start (src/runtime/pipeline/batches.cpp:41) awaits dropped writes in the caller, and exempts only its own loop's.
# The control uses one loop.
# timing
# seconds: 11
pool 256MiB 3
if triggered; then mode=two; else mode=one; fi
prog $mode >said 2>&1 &
program=$!
wait_for 20 test -e ready || unclear "the program did not start"
kill -STOP "${server_at[@]}"
sleep 0.2; touch go
wait $program
case $? in 0) holds "$(<said)" ;; 1) bug "$(<said)" ;; *) unclear "$(<said)" ;; esac
