# shellcheck shell=bash
# Promise: with etcd or all coordinators down, open heaps read and save.
# A paused server is replaced while a program's link to the coordinator is out, and the coordinator
# dies before the repair ends. Every server is then up and the network is whole, but no flush ends
# until a coordinator leads again.
# Cause: servers do not hand over a record that keeps an ousted copy
# (src/protocol/handed_record.hpp). It shows in every run. CONTROL=1 lets the program hear of the
# repair.
# seconds: 30
# timing
pool 256MiB 3
FARHEAP_NAME=client prog >out 2>&1 &
program=$!
wait_for 30 test -e loaded || unclear "no load: $(<out)"
no_repairs='between=server-* and=server-* block'
if triggered; then rules "$no_repairs" 'from=coordinator-* to=client block'; else rules "$no_repairs"; fi
sleep 0.1
kill -STOP "${server_at[7501]}"
wait_for 15 grep -q '7501 is silent' coordinator-7400.log || unclear "7501 was not missed"
sleep 0.5
kill -9 "${coordinator_at[7400]}"
kill -CONT "${server_at[7501]}"
rules
touch go
wait $program
[[ $(<out) == saved ]] && holds "the flush succeeds with no coordinator"
bug "all three servers are up, and the flush fails: $(<out)"
