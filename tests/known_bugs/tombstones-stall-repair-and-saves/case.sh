# shellcheck shell=bash
# Promise: repair restores two copies; a flush returns; PoolFull is not early.
# A heap keeps a steady 27 MiB, erasing old keys as it adds new ones. A server dies, and the repair
# to a server of 40 MiB is slow for 20 s. Tombstones fill that server. The repair stops and nothing
# is saved, even once the link is fast and the program is idle.
# Cause: tombstones are kept until the fill ends (src/server/replica/shard_copy.cpp:199), and the
# fill waits until they and the owner's credit leave room (filler.cpp:68, ledger.cpp:103). Shows in
# most runs. In the control the link is never slow.
# seconds: 30
# timing
make_keys; start_etcd; start_coordinator 7400
start_server 7501 96MiB; start_server 7502 96MiB
wait_for 30 servers_up 2 || unclear "the pool did not start"
prog >out 2>&1 & client=$!
wait_for 30 grep -q ready out || unclear "no load: $(cat out)"
triggered && rules 'between=server-7502 and=server-7503 delay=400ms'
kill -9 "${server_at[7501]}"
start_server 7503 40MiB
sleep 20
touch stop; wait_for 20 grep -q PoolFull out
rules ''
wait_for 30 healthy && holds "the repair ended; $(tail -n 1 out)"
servers_up 2 || unclear "a server is down"
saw=$(farheap status | grep '^Health\|7503 .* up ' | tr -s ' ' | xargs)
touch end; wait $client
wait_for 10 healthy && after=ended || after="did not end"
bug "30 s after the last write: $saw; $(tail -n 2 out | xargs); with the program gone, the repair $after"
