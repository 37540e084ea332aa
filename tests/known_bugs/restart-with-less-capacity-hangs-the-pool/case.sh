# shellcheck shell=bash
# Kind: crash or hang.
# Promise: "a server's resident memory never passes its bound" (internals/server.md); a setting that "cannot work stops
# the node" (operating/cli.md); P4, a full pool throws PoolFull.
# A server of two that holds 500 MiB is restarted with a capacity of 128 MiB. It loads it all, far past its bound, and the
# status says healthy. It then takes no write and no new heap, so calls wait out their timeout and throw Unavailable.
# With no `capacity` set, a server takes what is free at each start, so this needs no mistake by an operator.
# Cause: nothing compares what is loaded with the capacity (src/server/server.cpp:189-213). Past its budget, a server
# ignores a new heap's record (src/server/replica/holdings.cpp:39) and refuses writes (shard_copy.cpp:222, 246).
# Shows every time. The control restarts it with the same capacity.
# A fix to try: Refuse to start, and name the capacity needed.
# seconds: 55
# timing
trap '{ kill -9 "${server_at[@]}"; wait "${server_at[@]}"; rm -r d750?; } 2>/dev/null' EXIT
make_keys; start_etcd; start_coordinator
for port in 7501 7502; do farheap server --init --data-dir d$port && start_server $port 1GiB --data-dir d$port; done
wait_for 30 servers_up 2 || unclear "the pool did not start"
keys put h 5000 first 100000 || unclear "the load failed"
kill -TERM "${server_at[7501]}"; wait "${server_at[7501]}"
start_server 7501 "$(triggered && echo 128MiB || echo 1GiB)" --data-dir d7501
wait_for 10 ended "${server_at[7501]}" && holds "it refused to start: $(tail -n 1 server-7501.log)"
memory="its peak was $(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/${server_at[7501]}/status") MiB"
memory+=", and it promised $(grep -o 'at most .*iB' server-7501.log | tail -n 1)"
out=$(keys clear h) || bug "$memory; not even a clear is saved: $out"
out=$(keys put new 10 first) || bug "$memory; $out"
holds "the pool saves; $memory"
