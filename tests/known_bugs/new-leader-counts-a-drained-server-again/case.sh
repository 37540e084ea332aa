# shellcheck shell=bash
# Kind: broken promise.
# Promise: a failure "does not lower" the limit that lets a pool lose a rack, and a drain lowers it "by up to that server's capacity"
# (internals/coordinator.md). A rack's loss is only a pause (promises.md).
# Four racks are 80% full, and two spare servers have been drained. A rack dies, and the leader with it. The new leader takes the drained
# servers off the limit a second time, and every tenant's allocations throw PoolFull until the rack is replaced.
# Cause: Allowances::leavers_ starts empty in each term, while the limit comes from the roll (src/coordinator/space.cpp:337-346).
# In the control the leader survives.
# A fix to try: In a term's first revision, only list the leavers.
# timing
make_keys; start_etcd; start_coordinator
for i in {0..13}; do
  farheap server --listen 127.0.0.1:$((7500 + i)) --coordinators "$FARHEAP_POOL" --secret-file secret \
    --failure-domain rack$((i % 4)) --capacity 32MiB --workers 1 2>>servers.log &
  server_at["$i"]=$!
done
wait_for 30 servers_up 14 || unclear "the pool did not start"
for h in {0..5}; do fill "h$h" 17 || unclear "the load failed"; done
for port in 7512 7513; do farheap server drain "127.0.0.1:$port" || unclear "the drain failed"; done
fill h0 1 || unclear "no room after the drains"
sleep 2
wait_for 20 healthy || unclear "not healthy before"
space() { farheap status | grep -o '[0-9.]* MiB of.*%)'; }
before=$(space)
down=("${server_at[2]}" "${server_at[6]}" "${server_at[10]}")
triggered && down+=("${coordinator_at[7400]}")
{ kill -9 "${down[@]}"; wait "${down[@]}"; } 2>/dev/null
triggered && start_coordinator
sleep 4
wait_for 40 healthy || unclear "the repair did not end"
out=$(fill h0 2) && holds "a heap still grows after the rack's loss. Before: $before. After: $(space)"
bug "${out%%:*} after one rack's loss. Before: $before. After: $(space)"
