# shellcheck shell=bash
# Kind: broken promise.
# Promise: `PoolFull` is not early. If "the pool has no room for the keys, the new process starts colder", and the old
# one "flushes while it serves" (reference/handover.md).
# A tenant is at 80% of its quota, and a handover waits for one long call. The hot keys take all the room that is left,
# so the owner's own puts throw `PoolFull` until the handover ends. With no long call, 0 or 1 of them did.
# Cause: `write_hot_keys` stops only at `PoolFull`, and nothing gives the hints up for a real write
# (src/runtime/api/hot_keys.cpp, `write_ended_pages`).
# Shows every time. In the control nobody asks for the heap.
# A fix to try: Forget the hot keys when writing them, or any other write, meets `PoolFull`.
# timing
export FARHEAP_BUDGET=128MiB
pool 512MiB 3
farheap tenant quota default 110MiB
service old >old.out &
owner=$!
wait_for 60 grep -q serving old.out || unclear "the owner did not start"
sleep 1
if triggered; then service new || unclear "the new process failed"; fi
wait $owner
sleep 1
refused=$(tail -n 1 old.out)
seen="$refused of the owner's puts threw PoolFull, and the tenant has $(farheap tenant list | awk 'NR == 2 { print $3 }') MiB of 110"
((refused == 0)) && holds "$seen"
bug "$seen"
