# shellcheck shell=bash
# Kind: broken promise (a wrong error, and an outage that does not end).
# Promises: `PoolFull` is for a full pool, open heaps save with no coordinator at all, and a standby takes over.
# One coordinator's machine cannot open connections to the servers' port, though it hears their heartbeats. Programs, servers and the
# other coordinator reach everything. It leads after the other one restarts. Two seconds later a running program gets
# "PoolFull: the pool has used 6861895 of the 0 bytes", in a pool that is 2% full, and no heap can be made. The sound standby never
# takes over. 0.5.0 does not have it: there the pool stays healthy.
# Cause: 32091882. measure_space (src/coordinator/space.cpp:268) gives no capacity to a server that this one coordinator cannot dial,
# even if that is every server and owners report no trouble. The election compares only Roster::audible_count (roster.cpp,
# election.cpp:97), which counts unreachable servers.
# In the control there is no firewall.
# A fix to try: Count only servers that are heard and not unreachable in the claim. Keep the capacity of a server that holds copies
# while owners are connected to it, and believe no verdict of "unreachable" that falls on most servers at once.
# timing
. "$CASE/common.sh"
export FARHEAP_POOL=127.0.0.1:7400,127.0.0.1:7401
pool 128MiB 4
if triggered; then
  nft add table ip f && nft add chain ip f o '{ type filter hook output priority 0; }' &&
    nft add rule ip f o meta skgid 4242 tcp dport 7501-7504 reject with tcp reset || unclear "it needs nft"
fi
setpriv --regid 4242 --clear-groups farheap coordinator --listen 127.0.0.1:7401 --etcd http://127.0.0.1:2379 \
  --secret-file secret 2>coordinator-7401.log &
start_load 3000
sleep 1
end "${coordinator_at[7400]}"
wait_for 20 grep -q 'leading, with' coordinator-7401.log || unclear "the standby did not lead"
start_coordinator 7400
sleep 12
state=$(farheap status | awk '/^(Health|Space|Leader)/ { printf "%s; ", $0 }' | tr -s ' ')
stop_load && holds "$(cat load.out)"
bug "$(cut -c1-90 load.out); $state"
