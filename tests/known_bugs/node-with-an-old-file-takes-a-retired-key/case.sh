# shellcheck shell=bash
# Kind: security.
# Promise: after `tenant retire` "the old key is refused, and its connections end" (operating/rotating-keys.md). security.md admits this limit.
# A leaked key is retired on every node. One server later restarts with its secret file from before, as after a rollback of its
# configuration. The pool takes it in and says healthy, and the holder of the retired key fetches objects again.
# Cause: a server does not say its step when it joins, and the leader keeps none (src/server/server.cpp:150; src/coordinator/roster.cpp:97).
# Shows every time. In the control it restarts with the current file.
# A fix to try: Keep the rotation's step in etcd, and refuse to serve when behind.
# seconds: 25
# timing
make_keys; start_etcd; start_coordinator
serve() {
  farheap server --listen "127.0.0.1:$1" --coordinators "$FARHEAP_POOL" --secret-file "$2" --failure-domain "$1" \
    --capacity 64MiB --data-dir "disk-$1" 2>>"server-$1.log" &
  server_at[$1]=$!
}
for port in 7501 7502 7503; do farheap server --init --data-dir disk-$port; serve $port secret; done
wait_for 30 servers_up 3 || unclear "the pool did not start"
cp secret old-secret
reader >fetched &
reader_pid=$!
wait_for 20 test -e ready || unclear "no heap"
for step in "tenant rotate default" "key reload" "tenant retire default --force" "key reload"; do farheap $step || unclear "farheap $step failed"; done
kill -KILL "${server_at[7503]}"; wait "${server_at[7503]}"
serve 7503 "$(triggered && echo old-secret || echo secret)"
sleep 5; touch go
wait "$reader_pid" || unclear "the reader failed"
(($(cat fetched) == 0)) && holds "the retired key fetches nothing"
bug "a retired key fetched $(cat fetched) of 16 values, and the status is: $(farheap status | head -n 1 | tr -s ' ')"
