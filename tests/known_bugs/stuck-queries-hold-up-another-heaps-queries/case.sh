# shellcheck shell=bash
# Kind: hang.
# Promise: CORE-16. "A heap whose pool is down stops neither the misses nor the saves of other heaps in its runtime"
# (docs/reference/failures.md). The manual lets a query wait for earlier ones, but not for another heap's outage.
# A program has two heaps in two pools. One pool is paused while two group-bys run on its heap. A group-by of the healthy heap,
# which takes 0.2 s, then stands still for 15 s, which is half of its timeout. Each later one does the same while the outage lasts.
# Sorts and joins that would spill stand in the same line.
# Cause (from reading): PlaceInLine (src/frame/query/memory_line.cpp) has one line for each budget. should_wait() counts any two
# earlier queries, though they wait for a pool that is down, and wait() gives up only after half of the timeout.
# The control leaves out the pause. The other heap's queries still run.
# A fix to try: Do not count a query that has heard nothing from its pool for a second, or keep a line for each heap.
# timing
pool 512MiB 2
second() { FARHEAP_POOL=127.0.0.1:7410 "$@"; }
second start_coordinator 7410 --etcd-prefix /second/
second start_server 7511
second start_server 7512
second wait_for 30 started_with 2 || unclear "the second pool did not start"
prog 127.0.0.1:7410 >out 2>&1 &
job=$!
wait_for 60 test -e filled || unclear "the fill failed: $(tail -n 1 out)"
triggered && kill -STOP "${server_at[7511]}" "${server_at[7512]}"
touch started
wait_for 60 test -e measured
kill -CONT "${server_at[7511]}" "${server_at[7512]}"
wait $job
case $? in 0) holds "$(cat out)" ;; 10) bug "$(cat out)" ;; *) unclear "the program failed: $(tail -n 1 out)" ;; esac
