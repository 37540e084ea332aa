# shellcheck shell=bash
# Kind: broken promise.
# Promise: P5, "Reading a local object, or changing it in place, never waits on the network" (docs/promises.md).
# The servers are paused, and unsaved puts fill a budget of 32 MiB. update() adds one to a counter in a local value of 7 MB
# that has a UniqueField. It waits a sixteenth of the timeout for the pool, and throws BudgetExceeded.
# Cause: update_pinned (include/farheap/guards.hpp:226) keeps the old value of every owning type. With no room for the copy,
# CoreSpace::save_old_value (src/runtime/heap/space_undo.cpp:50) waits and throws.
# The control has a Ptr in place of the UniqueField.
# timing
# seconds: 15
ulimit -s 500000
pool 1GiB 3
export FARHEAP_BUDGET=32MiB
if triggered; then mode=owning; else mode=plain; fi
prog $mode >said 2>&1 &
program=$!
wait_for 8 test -e ready || unclear "the program did not start"
kill -STOP "${server_at[@]}"
touch go
wait $program
case $? in 0) holds "$(<said)" ;; 1) bug "$(<said)" ;; *) unclear "$(<said)" ;; esac
