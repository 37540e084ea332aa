# shellcheck shell=bash
# Kind: broken promise.
# Promise: An export writes every root and object. No row of the faults in docs/operating/clones.md applies.
# A closed heap of 5 MB values is exported over a link of 8 Mbit/s. Nothing fails, and pages keep arriving. The export
# ends with "no server answered for shard N within 30s". By the same sum, values of 60 MB need over 128 Mbit/s. A larger --timeout should
# avoid it, but the manual describes that only as the wait for a coordinator. A clone reads in the same way.
# Cause: HeapImage::scan (src/runtime/api/heap_image.cpp) asks for eight pages at once, and each gets its deadline as it is asked for
# (SnapshotCore::scan, src/client/snapshot/snapshot_reads.cpp:23). advance_read enforces that though the page is only queued
# behind the others, and keep_alive sees bytes arriving.
# In the control the link is not limited.
# A fix to try: Count a read's deadline from its server's last page, or the last bytes of one.
# seconds: 42
# timing
capacity=1GiB
# The operator's machine is a namespace of its own, behind a link of the given rate.
unshare --net sleep 1000 &
far=$!
sleep 0.3
afar() { nsenter --net="/proc/$far/ns/net" "$@"; }
{ ip link add near type veth peer name far netns $far && ip addr add 10.9.0.1/24 dev near && ip link set near up &&
  afar ip addr add 10.9.0.2/24 dev far && afar ip link set far up; } || unclear "no veth can be made here"
link_rate() { tc qdisc replace dev near root tbf rate "$1" burst 256k latency 20ms || unclear "tc cannot limit the link"; }
export FARHEAP_POOL=10.9.0.1:7400
make_keys
start_etcd
farheap coordinator --listen $FARHEAP_POOL --etcd http://127.0.0.1:2379 --secret-file secret 2>coordinator.log &
for port in 7501 7502; do
  farheap server --listen 10.9.0.1:$port --coordinators $FARHEAP_POOL --secret-file secret --failure-domain $port \
    --capacity "$capacity" 2>server-$port.log &
done
wait_for 30 servers_up 2 || unclear "the pool did not start"
FARHEAP_BUDGET=128MiB store || unclear "the heap was not stored"
if triggered; then link_rate 8mbit; fi
afar farheap heap export orders - >/dev/null 2>export.log &
export=$!
wait_for 60 ended $export || link_rate 10gbit # The rest would take ten minutes.
wait $export && holds "$(tail -n 1 export.log)"
grep -q 'no server answered' export.log || unclear "$(tail -n 1 export.log)"
bug "$(tail -n 2 export.log | tr '\n' ' ')"
