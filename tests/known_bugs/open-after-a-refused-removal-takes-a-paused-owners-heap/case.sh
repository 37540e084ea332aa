# shellcheck shell=bash
# Kind: lost data (unflushed writes), broken promise.
# Promise: docs/promises.md, "While the owner answers, or is only paused, opening throws HeapInUse".
# A program is paused, and the coordinator restarts. `heap remove` is rightly refused. A plain open in the next second then
# takes the heap at once, and the owner gets Fenced. The control leaves out the removal.
# Cause: only check_takeover calls ping_through_servers (src/coordinator/ownership.cpp:132). The removal (operator_desk.cpp:198)
# runs the same `heap.contest` up to 3 s with no such ping, and kOutOfReach (ownership.cpp:254) leaves it running, so the open
# inherits 3 s of silence in which nobody asked the owner's host.
# timing
# seconds: 20
pool 256MiB 4
prog hold >owner.out 2>owner.err & owner=$!
wait_for 40 test -e ready || unclear "the owner did not start"
kill -STOP $owner
kill "${coordinator_at[7400]}"; wait "${coordinator_at[7400]}"; start_coordinator
wait_for 20 servers_up 4 || unclear "no leader"
sleep 5
if triggered; then farheap heap remove h && bug "the heap was removed"; fi
out=$(prog count); code=$?
kill -CONT $owner; touch go; wait $owner
((code == 0)) && bug "a plain open took the paused owner's heap, and found $out of 200001; the owner: $(cat owner.out)"
holds "$out; the owner: $(cat owner.out)"
