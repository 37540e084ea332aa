# shellcheck shell=bash
# Kind: other.
# Promise: LOOP-4 and CORE-13. A call waits the timeout for the pool, and for a loop's operation "the heap's timeout applies
# as well" (docs/guides/services.md).
# The pool pauses. A loop has ten inserts of one remote key, all made at once, with a timeout of 2 s. They fail one by one,
# 2 s apart. With the default timeout and a popular key, a request waits for as long as the outage lasts.
# Cause (from reading):
# a write that waits in its key's line has no clock, and starts a whole timeout when its turn comes
# (LoopDriver::start_write, src/runtime/pipeline/loop_driver.cpp). Only visits have Settled::fail_overdue_in_line.
# The control gives the ten inserts different keys.
# A fix to try: Hand the time in line (PlaceInLine::waits_since) to the write's Patience, as lock_in_line does.
# timing
pool
prog "$(triggered && echo same || echo different)" >out 2>&1 &
job=$!
wait_for 20 test -e opened || unclear "the program did not start"
kill -STOP "${server_at[@]}"
touch paused
wait $job
case $? in 0) holds "$(cat out)" ;; 10) bug "$(cat out)" ;; *) unclear "the program failed: $(tail -n 1 out)" ;; esac
