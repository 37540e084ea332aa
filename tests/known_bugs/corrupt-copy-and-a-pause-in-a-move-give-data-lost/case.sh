# shellcheck shell=bash disable=SC2154
# Promise: CORE-19 (one corrupt copy is caught and mended), and P5 (in a failover a miss is never wrong).
# A server with corrupt values is being drained, as the alert advises, and the sound one is paused for 2 s. Reads throw
# DataLost, and work a moment later. This is one-corrupt-copy-and-a-pause-give-data-lost, during a move.
# Cause: the read asks the filling member, which relays the corrupt value and is shunned too. Once the paused server is
# ousted, no member is left to ask, and `may_be_mended` wants all members complete (src/client/shard_requests.cpp:35).
# It shows in every run. CONTROL=1 leaves out the drain.
# seconds: 20
# timing
make_keys; start_etcd; start_coordinator 7400 --rebalance=false --shards 1
for port in 7501 7502 7503; do start_server $port 64MiB; done
wait_for 30 servers_up 3 || unclear "the pool did not start"
prog >out 2>prog.log &
program=$!
wait_for 30 test -e loaded || unclear "no load: $(<prog.log)"
read -r sound corrupt < <(farheap heap show h | grep -oE ':750[123]' | tr -d : | xargs)
flip "${server_at[$corrupt]}" stored-value: || unclear "nothing could be changed"
kill -STOP "${server_at[$sound]}"
if triggered; then farheap server drain "127.0.0.1:$corrupt" --no-wait || unclear "no drain"; fi
touch go1
sleep 2
kill -CONT "${server_at[$sound]}"
sleep 2
wait_for 20 healthy || unclear "the pool did not heal"
touch go2
wait $program || unclear "the program failed: $(<prog.log)"
read -r during after <out
((during + after == 0)) && holds "all 20 keys read back"
bug "$during of 20 reads threw DataLost during the pause, and $after afterwards"
