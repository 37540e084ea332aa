# shellcheck shell=bash
# Kind: other.
# Promise: CORE-13 and DF-16. HeapOptions::timeout is "how long a call waits for the pool before it throws Unavailable", and a
# query's wait for a silent pool lasts that long.
# The pool is paused. Twelve threads append to one frame, and twelve read one join that has not run. Each waits out the timeouts of those
# before it, and then its own.
# The other containers count a call's time in line.
# Cause (from reading): FrameState::Turn (src/frame/query/frame_state.cpp) and DeferredJoin::finish and part_with
# (src/frame/query/deferred_join.cpp) take their locks with no deadline, where containers use OpenHeap::lock_in_line.
# The control gives each thread a frame and a join of its own, in the same outage.
# A fix to try: Take both locks with lock_in_line.
# timing
pool 512MiB 2
prog "$(triggered && echo shared || echo apart)" >out 2>&1 &
job=$!
wait_for 60 test -e filled || unclear "the fill failed: $(tail -n 1 out)"
kill -STOP "${server_at[7501]}" "${server_at[7502]}"
touch started
wait_for 60 test -e measured
kill -CONT "${server_at[7501]}" "${server_at[7502]}"
wait_for 30 healthy
touch resumed
wait $job
case $? in 0) holds "$(cat out)" ;; 10) bug "$(cat out)" ;; *) unclear "the program failed: $(tail -n 1 out)" ;; esac
