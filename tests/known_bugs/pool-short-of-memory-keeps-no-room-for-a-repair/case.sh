# shellcheck shell=bash
# Kind: crash or hang.
# Promise: a server's loss is a pause, and the pool keeps room for its repair (CORE-17, RACK-1, RACK-2). A full pool never
# fails a later save (CORE-10).
# A pool with flash, at the manual's ratio of capacity to memory, is filled until PoolFull with values that cannot spill. It is
# "healthy", and not "At risk". One server dies. The repair never ends, so a third of the shards keep one copy.
# Values under 64 B do the same as these of 1.1 MB.
# Cause (inferred): Ledger::firm_slack (src/server/replica/ledger.cpp) counts RAM at capacity / (0.9 memory), but the leader rations
# credit at face value, so the pool passes its limit, here to 110% or more. And each server leaves half of its margin out of
# unspillable_bytes, though its shards need that RAM elsewhere.
# The control fills the pool with values of 1,000,000 B, which spill.
# A fix to try: Have the leader ration RAM apart from footprints, with its own headroom, and measure a shard's RAM for placement.
# timing
make_keys; start_etcd; start_coordinator
for port in 7501 7502 7503 7504; do start_server $port 416MiB --memory 256MiB --flash-file flash$port; done
trap 'rm -f flash750?' EXIT
wait_for 30 farheap pool init && wait_for 30 servers_up 4 || unclear "the pool did not start"
bytes=$(triggered && echo 1100000 || echo 1000000)
FARHEAP_BUDGET=256MiB keys put h 2000 "$bytes"
(($? == 12)) || unclear "the pool did not fill"
is_whole() { healthy && farheap status | grep -q "none needed"; }
sleep 2; wait_for 20 is_whole
farheap status | tee before
! grep -q "^At risk" before || holds "the status says that the pool is at risk"

{ kill -9 "${server_at[7502]}"; wait "${server_at[7502]}"; } 2>/dev/null
sleep 1
wait_for 45 healthy && holds "the repair ended"
farheap status | tee after
bug "before: $(head -n 2 before | cut -d, -f1 | tr -s ' \n' ' '); 45 s after one death: $(head -n 1 after | tr -s ' ')"
