# shellcheck shell=bash
# Promise: a saved plain write is never undone; forget is undone if the server returns.
# A program crashes with a group on its way, and the two servers with its journal fall silent. They
# are forgotten, as operations.md advises. The next owner writes to sound shards, and its flushes
# succeed. The servers return, the pool is healthy, and the next open replays the old journal over
# those flushed writes, with no error.
# Cause: src/runtime/groups/heap_groups.cpp:27 and :45 take DataLost for "no journal", and neither
# erase it nor note that it is void. A journal (src/runtime/write_back/group_journal.cpp:69) is
# replayed whatever was saved after it. It shows in every run. CONTROL=1 has no group on its way.
# seconds: 30
# timing
make_keys; start_etcd; start_coordinator 7400 --rebalance=false
for port in 7501 7502 7503; do start_server $port; done
wait_for 30 servers_up 3 || unclear "the pool did not start"
FARHEAP_NAME=first prog group 2>first.log &
first=$!
wait_for 30 test -e loaded || unclear "no load: $(<first.log)"
start_server 7504; start_server 7505
wait_for 30 servers_up 5 || unclear "no spares"
sleep 1
triggered || touch quiet
# The two servers take the journal, but their answers are lost.
rules 'from=server-7501 to=first block' 'from=server-7502 to=first block'
sleep 0.1
touch go
wait_for 10 test -e written || unclear "no groups: $(<first.log)"
sleep 0.1
kill -STOP "${server_at[7501]}" "${server_at[7502]}"
kill -9 $first
wait_for 15 servers_up 3 || unclear "the servers were not missed"
for port in 7501 7502; do farheap server forget "127.0.0.1:$port" || unclear "forget was refused"; done
prog overwrite >flushed || unclear "the second owner failed"
kill -CONT "${server_at[7501]}" "${server_at[7502]}"
wait_for 30 healthy || unclear "the pool did not heal"
read -r flushed undone < <(prog read <flushed) || unclear "the reader failed"
((flushed > 0)) || unclear "nothing could be flushed"
((undone == 0)) && holds "all $flushed flushed writes read back"
bug "the pool is healthy, and $undone of $flushed flushed writes are undone"
