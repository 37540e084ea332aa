# shellcheck shell=bash
# Kind: crash or hang.
# Promise: after a power cut, "start everything, in any order"; opens throw Unavailable only until the servers have
# loaded their disks (operating/operations.md). No limit on the number of heaps is documented.
# Three servers hold 5,000 empty, closed heaps, and are healthy. All three restart, and load within seconds. The
# coordinator then spins, the servers keep dropping their links to it, and minutes later no heap opens.
# Likely cause, from a profile: the leader walks every unsettled shard each 250 ms, however long that takes (src/coordinator/
# allowances.cpp:112-118; repair.cpp:225-229). Heartbeats then wait, the servers seem silent, and nothing settles.
# Shows every time on five cores; 3,000 heaps took a minute. The control has 200 heaps.
# limit: 300
# A fix to try: Time each walk from the end of the last, or slice it.
# seconds: 219
# timing
trap '{ kill -9 "${server_at[@]}"; wait "${server_at[@]}"; rm -r d750?; } 2>/dev/null' EXIT
serve() { for port in 7501 7502 7503; do start_server $port 2GiB --data-dir d$port; done; }
make_keys; start_etcd; start_coordinator
for port in 7501 7502 7503; do farheap server --init --data-dir d$port; done
serve
wait_for 30 servers_up 3 || unclear "the pool did not start"
many "$(triggered && echo 5000 || echo 200)" && wait_for 20 healthy || unclear "the heaps could not be made"
{ kill -9 "${server_at[@]}"; wait "${server_at[@]}"; } 2>/dev/null
serve; sleep 5
wait_for 90 healthy
many 1 2>/dev/null && holds "a heap opens"
bug "after 2 minutes no heap opens, and servers have joined $(grep -c joined coordinator-7400.log) times"
