# shellcheck shell=bash
# Kind: broken promise.
# Promise: a failure "does not lower" the limit that lets a pool lose a rack, "since that is what the room was kept for" (internals/coordinator.md),
# and a rack's loss is only a pause (promises.md).
# Four racks are 71% full, and a spare server has been drained but not yet stopped. A rack dies. The limit falls to what could lose a
# second rack, and every tenant's allocations throw PoolFull until the rack is replaced.
# Cause: while any server is draining or forgotten, the limit follows all losses, failures too (src/coordinator/space.cpp:308-312).
# Shows every time. The control has the same twelve servers, and no drained one.
# A fix to try: Lower it only by that server.
# seconds: 11
# timing
make_keys; start_etcd; start_coordinator
for i in $(seq 0 "$(triggered && echo 12 || echo 11)"); do
  farheap server --listen 127.0.0.1:$((7500 + i)) --coordinators "$FARHEAP_POOL" --secret-file secret \
    --failure-domain rack$((i % 4)) --capacity 32MiB 2>>servers.log &
  server_at[$i]=$!
done
wait_for 30 servers_up ${#server_at[@]} || unclear "the pool did not start"
for h in {0..5}; do fill h$h 15 || unclear "the load failed"; done
if triggered; then
  farheap server drain 127.0.0.1:7512 || unclear "the drain failed"
fi
sleep 2
wait_for 20 healthy || unclear "not healthy before"
before=$(farheap status | grep ^Space | tr -s ' ')
kill -KILL "${server_at[1]}" "${server_at[5]}" "${server_at[9]}"
sleep 2
wait_for 40 healthy || unclear "the repair did not end"
out=$(fill h0 2) && holds "a heap still grows after the rack's loss"
bug "${out%%:*} after one rack's loss. Before: ${before%%,*}. After: $(farheap status | grep ^Space | tr -s ' ' | cut -d, -f1)"
