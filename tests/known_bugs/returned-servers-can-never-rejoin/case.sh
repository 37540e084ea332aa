# shellcheck shell=bash disable=SC2154
# Promise: a lost shard "is whole again if the missing copies return" (coordinator.md), and saving needs only two servers.
# In a pool of four, a shard's two servers are paused and forgotten, and one of their replacements dies. Both wake, whole.
# Three servers are then up, and one member is complete, but no flush ends until a fifth server joins.
# Cause: a server with a returned copy may not join (must_be_empty, src/coordinator/placement.cpp), and
# those copies are dropped only once both members are complete. Nothing erases one to make way, as for a set-aside copy
# (KeptCopies::make_way). It shows in every run. CONTROL=1 leaves out the death.
# seconds: 25
# timing
make_keys; start_etcd; start_coordinator 7400 --rebalance=false --shards 1
for port in 7501 7502 7503 7504; do start_server $port 64MiB; done
wait_for 30 servers_up 4 || unclear "the pool did not start"
prog >out 2>&1 &
program=$!
wait_for 30 test -e loaded || unclear "no load: $(<out)"
read -r first second < <(farheap heap show h | grep -oE ':750[1-4]' | tr -d : | xargs)
kill -STOP "${server_at[$first]}" "${server_at[$second]}"
sleep 1
for port in "$first" "$second"; do farheap server forget "127.0.0.1:$port" || unclear "no forget"; done
wait_for 10 grep -q 'has lost every' coordinator-7400.log || unclear "the shard was not lost"
sleep 1
for port in 7501 7502 7503 7504; do ((port == first || port == second)) || victim=$port; done
triggered && kill -9 "${server_at[$victim]}"
sleep 1
kill -CONT "${server_at[$first]}" "${server_at[$second]}"
sleep 3
touch go
wait $program
[[ $(<out) == saved ]] && holds "the flush succeeds once the servers are back"
bug "three servers are up, and $(<out)"
