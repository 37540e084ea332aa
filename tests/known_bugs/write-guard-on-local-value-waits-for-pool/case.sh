# shellcheck shell=bash
# Kind: broken promise.
# Promise: P5, "Reading a local object, or changing it in place, never waits on the network" (docs/promises.md).
# A local, unsaved array takes 17 MiB of a budget of 32. While the servers are paused, a write guard that changes one
# element waits for seconds, and so does another thread that only reads the array. The guard then throws BudgetExceeded.
# Cause: with no room for the guard's copy for an exit, the value is sent to the pool under the object's lock
# (CoreSpace::save_old_value).
# Shows every time. The control has the same pause, with an array of 2 MiB.
# seconds: 9
# timing
pool
prog "$(triggered && echo 17 || echo 2)" >job.out 2>&1 &
job=$!
wait_for 20 test -e opened || unclear "the job did not start"
kill -STOP "${server_at[@]}"
touch paused
wait_for 40 test -s job.out
kill -CONT "${server_at[@]}"
wait $job
case $? in 0) holds "$(<job.out)" ;; 10) bug "$(<job.out)" ;; *) unclear "the program failed: $(<job.out)" ;; esac
