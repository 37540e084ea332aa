# shellcheck shell=bash disable=SC2154
# Promise: a call that throws has changed nothing, and a lost shard costs only its own keys.
# Two servers of six die, and a few shards are lost. `Cache::clear` throws DataLost, but has dropped the sound entries.
# Cause: `clear` (src/containers/cache_core.cpp) cuts off every entry first, and meets the loss while it drops them.
# It needs a lost shard beside a cache that still opens, and is skipped otherwise. The control kills one server.
# seconds: 5
pool 256MiB 6
prog fill || unclear "the load failed"
mapfile -t ports < <(farheap heap show web | grep -oE ':750[1-6]' | head -n 2 | tr -d :)
triggered || unset 'ports[1]'
for port in "${ports[@]}"; do kill -9 "${server_at[$port]}"; done
wait_for 10 servers_up $((6 - ${#ports[@]})) || unclear "the deaths went unnoticed"
for port in "${ports[@]}"; do farheap server forget "127.0.0.1:$port"; done
out=$(prog clear 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
