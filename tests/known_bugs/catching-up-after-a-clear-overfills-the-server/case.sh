# shellcheck shell=bash
# Kind: crash or hang.
# Promise: a stopped server that returns "pulls only what it missed", dropped containers too (internals/catching-up.md).
# One of three servers, each 56% full, is stopped. A program clears its map and loads as many new keys. The server returns
# and fills up to 100%. Its 43 shards then stay degraded for good, and the pool throws PoolFull though it has room.
# Cause: a pull goes in the order of containers, and drops are in container 1 << 63 (src/protocol/container_drop.hpp:19),
# so the new objects come before the drop that would free the old. All shards fill by turns (src/server/replica/
# fill_board.cpp:76), so none ends, and a full server pulls no more (src/server/replica/filler.cpp:160).
# Showed in five runs of six. The control overwrites the old keys, with no clear.
# A fix to try: Pull drops first.
# seconds: 18
# timing
trap '{ kill -9 "${server_at[@]}"; wait "${server_at[@]}"; rm -r d750?; } 2>/dev/null' EXIT
serve() { start_server "$1" 512MiB --data-dir "d$1"; }
make_keys; start_etcd; start_coordinator
for port in 7501 7502 7503; do farheap server --init --data-dir d$port && serve $port; done
wait_for 30 servers_up 3 || unclear "the pool did not start"
refill 0 42000 || unclear "the first load failed"
kill -TERM "${server_at[7501]}"; wait "${server_at[7501]}"
if triggered; then refill 100000 42000 clear; else refill 0 42000; fi || unclear "the second load failed"
serve 7501
wait_for 30 servers_up 3 || unclear "the server did not return"
wait_for 60 healthy && holds "it caught up"
bug "60 s after its return: $(farheap status | head -n 1); $(refill 200000 500)"
