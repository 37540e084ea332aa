# shellcheck shell=bash
# Kind: crash or hang.
# Promise: the loss of "a whole failure domain, such as a rack, of three or more" is a pause (promises.md), and "saving goes on"
# (reference/failures.md). deploying.md allows half of the capacity in one.
# Racks have four, two and two servers. The large one goes dark, with the leading coordinator. The standby waits for its servers,
# and an open heap saves nothing until an operator forgets them. Only internals/coordinator.md says that the racks must be equal.
# Cause: one domain may have exactly half of the witnesses (src/coordinator/witnesses.cpp:44-50), and a new leader needs more than
# half. Shows every time. The control has racks of three, three and two.
# A fix to try: Give it fewer than half.
# seconds: 74
# timing
export FARHEAP_POOL=127.0.0.1:7400,127.0.0.1:7401
make_keys; start_etcd; start_coordinator
racks=$(triggered && echo "a a a a b b c c" || echo "a a a b b b c c")
port=7500; in_a=("${coordinator_at[7400]}")
for rack in $racks; do
  farheap server --listen 127.0.0.1:$port --coordinators "$FARHEAP_POOL" --secret-file secret --failure-domain $rack \
    --capacity 64MiB 2>>servers.log &
  [[ $rack == a ]] && in_a+=($!)
  port=$((port + 1))
done
wait_for 30 servers_up 8 || unclear "the pool did not start"
start_coordinator 7401
serve orders 5000 >serve.out &
serve_pid=$!
wait_for 30 test -e orders.ready || unclear "no heap"
sleep 3
status=$(farheap status) || unclear "not healthy before"
[[ $status == *"At risk"* ]] && holds "the status says At risk"
kill -STOP "${in_a[@]}"
sleep 5; touch stop
wait "$serve_pid" && holds "$(cat serve.out)"
bug "nothing was saved for 30 s after one rack of three went dark: $(farheap status | head -n 1 | tr -s ' ')"
