# shellcheck shell=bash
# Promise: a pool with failure domains outlasts the loss of one.
# With four racks that are 84% full, status is healthy, and flushes throw once one rack is dark.
# Cause: the repair headroom in src/coordinator/space.cpp is for one server, not for a domain.
# The control is half as full.
# timing: it depends on where the shards lie.
# seconds: 40
make_keys; start_etcd; start_coordinator
for i in {0..11}; do
  farheap server --listen 127.0.0.1:$((7500 + i)) --coordinators "$FARHEAP_POOL" --secret-file secret \
    --failure-domain rack$((i % 4)) --capacity 32MiB 2>>servers.log &
  server_at["$i"]=$!
done
wait_for 30 servers_up 12 || unclear "the pool did not start"
for h in {0..5}; do saver "h$h" "$(triggered && echo 87000 || echo 43000)" || unclear "the load failed"; done
wait_for 20 healthy || unclear "not healthy before"
kill -STOP "${server_at[0]}" "${server_at[4]}" "${server_at[8]}"
sleep 12
pids=(); for h in {0..5}; do saver "h$h" 2000 2>>saver.log & pids+=($!); done
stuck=0; for pid in "${pids[@]}"; do wait "$pid" || stuck=$((stuck + 1)); done
((stuck == 0)) && holds "every heap saves"
bug "$stuck of 6 heaps cannot save 12 to 22 s after one rack of four went dark: $(farheap status | head -n 1)"
