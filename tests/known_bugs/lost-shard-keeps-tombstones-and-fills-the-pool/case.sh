# shellcheck shell=bash
# Promise: with a shard lost, other shards work; PoolFull is not early; freed space returns.
# Two servers die together, and some shards of a heap are lost. The program goes on making and
# erasing keys, with at most 2 MB live. The lost shards' new members take those writes but never
# forget a tombstone, so they fill up for good, and every heap in the pool gets PoolFull. In the
# control the second server dies after the repair.
# Cause: src/server/replica/shard_copy.cpp:70 forgets tombstones only in a settled shard, which a
# lost one never becomes. It shows on every run.
# seconds: 30
# timing
pool 64MiB 3
prog churn >out 2>&1 &
churn=$!
wait_for 30 test -e opened || unclear "no open: $(cat out)"
triggered && kill -STOP "${server_at[7502]}"
kill -9 "${server_at[7501]}"
triggered || { sleep 1; wait_for 30 healthy; }
kill -9 "${server_at[7502]}"
start_server 7504 64MiB; start_server 7505 64MiB
sleep 3; touch go
wait $churn
sleep 5
other=$(prog other 2>&1)
[[ $(<out) == done && $other == done ]] && holds "600,000 keys came and went, and another heap saved"
bug "with at most 2 MB live, $(cut -c1-130 out); another heap: ${other:0:130}"
