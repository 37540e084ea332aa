# shellcheck shell=bash
# Kind: crash or hang.
# Promise: with every coordinator down, "open heaps read and save" (promises.md).
# The coordinator is down, and one server of six is silent. A plain write to a key on two sound servers is flushed at once. A group that
# writes only that key is never saved, and the flush throws Unavailable. It takes both faults: with a leader the server is replaced.
# Cause: each batch of groups writes a share to all 64 shards, and waits even for the empty ones (src/runtime/formats/group_journal.cpp:178).
# Shows every time. The control makes no group.
# A fix to try: Do not wait for shards that the group did not touch.
# seconds: 20
# timing
pool 128MiB 6
prog "$(triggered && echo group || echo plain)" >out &
prog_pid=$!
wait_for 20 test -e ready || unclear "no heap"
sleep 1
farheap heap show h --json >heap.json
port=$(python3 -c '
import json
shards = json.load(open("heap.json"))["shards"]
own = json.dumps(max(shards, key=lambda shard: shard["copies"][0]["used_bytes"]))
print(next(port for port in range(7501, 7507) if f":{port}" not in own))') || unclear "no placement"
kill -KILL "${coordinator_at[7400]}"
kill -STOP "${server_at[$port]}"
sleep 3; touch go
wait "$prog_pid" && holds "$(cat out)"
bug "$(cat out)"
