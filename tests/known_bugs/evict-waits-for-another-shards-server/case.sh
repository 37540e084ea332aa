# shellcheck shell=bash
# Promise: a stopped server holds up no other shard's writes; with the coordinators down, open heaps
# save.
# With the coordinator and one of six servers stopped, a third of the shards are stuck. Once one
# write to those is queued, every later evict() waits until the timeout, though its own object is on
# two sound servers.
# Cause: Space::evict (src/runtime/heap/space.cpp:151) calls save_queued, which waits for every
# shard (open_heap.cpp:297-300), and not for its own as is_saved(ticket, hash) would. Shows every
# time. The control stops only the coordinator.
# seconds: 30
# timing
pool 256MiB 6
prog >out 2>&1 & client=$!
wait_for 30 grep -q ready out || unclear "no load"
stuck=$(farheap heap show h | grep -c '127.0.0.1:7501')
kill -STOP "${coordinator_at[7400]}"
triggered && kill -STOP "${server_at[7501]}"
touch go; wait $client || unclear "the client failed: $(tail -n 1 out)"
returned=$(tail -n 1 out)
saw="$returned of 40 evict() calls returned in 4 s; server 7501 has $stuck of 64 shards"
((returned >= 15)) && holds "$saw" || bug "$saw"
