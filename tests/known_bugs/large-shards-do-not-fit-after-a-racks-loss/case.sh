# shellcheck shell=bash
# Kind: broken promise.
# Promise: when a rack of three or more fails, "the rest of the pool has room for its shards, unless `farheap status` said `At risk`" (promises.md).
# One heap fills 18 servers in six racks until PoolFull, and the status is healthy. One rack dies. Some shards then fit nowhere, and stay
# on one copy until a server joins.
# Cause: large shards are packed, on paper, without the largest server and not the largest domain (src/coordinator/packing.cpp:123-125),
# and `At risk` compares only totals (status.cpp:125). Shows every time. The control has eight heaps, and so small shards.
# A fix to try: Pack them without the largest domain.
# seconds: 57
# timing
make_keys; start_etcd; start_coordinator
for i in {0..17}; do
  farheap server --listen 127.0.0.1:$((7500 + i)) --coordinators "$FARHEAP_POOL" --secret-file secret \
    --failure-domain rack$((i % 6)) --capacity 16MiB 2>>servers.log &
  server_at[$i]=$!
done
wait_for 30 servers_up 18 || unclear "the pool did not start"
if triggered; then fill h0 all && sleep 3 && fill h0 all; else for h in {0..7}; do fill h$h 12.7 || break; done; fi || unclear "the load failed"
sleep 2
wait_for 20 healthy || unclear "not healthy before"
before=$(farheap status | tr -s ' '); echo "$before"
[[ $before == *"At risk"* ]] && holds "the status says At risk"
kill -KILL "${server_at[0]}" "${server_at[6]}" "${server_at[12]}"
sleep 2
wait_for 40 healthy && holds "the repair ended"
farheap status
bug "healthy with$(grep ^Space <<<"$before" | cut -d, -f1 | cut -c6-), and not At risk. 40 s after one rack of six died: $(farheap status | head -n 1 | tr -s ' ')"
