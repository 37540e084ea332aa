# shellcheck shell=bash
# Kind: broken promise.
# Promise: a stopped server's shards "wait for it" and it "pulls only what it missed" (operating/operations.md); "a server
# is named by its address or its ID" (operating/cli.md).
# After a power cut, two servers return with each other's addresses, as DHCP or a scheduler may deal them. The pool is
# healthy. But the later one cannot be drained by its address, and each planned stop of it copies all that it holds.
# Cause: it was marked as superseded when the other took its old address. A join clears that mark only for a server
# whose last address is the joining one (src/coordinator/roster.cpp:98-102). See catch_up.cpp:24 and operator_desk.cpp:142.
# Shows every time. In the control both keep their addresses.
# A fix to try: Clear it in `join`.
# seconds: 16
# timing
serve() { start_server "$1" 256MiB --data-dir "$2"; }
make_keys; start_etcd; start_coordinator
for disk in a b c; do farheap server --init --data-dir $disk; done
serve 7501 a; serve 7502 b; serve 7503 c
wait_for 30 servers_up 3 || unclear "the pool did not start"
keys put h 2000 first || unclear "the load failed"
{ kill -9 "${server_at[@]}"; wait "${server_at[@]}"; } 2>/dev/null
if triggered; then serve 7502 a; sleep 1; serve 7501 b; else serve 7502 b; sleep 1; serve 7501 a; fi
serve 7503 c
wait_for 30 servers_up 3 && wait_for 30 healthy || unclear "the pool did not return"
sleep 3

problem=$(farheap server drain 127.0.0.1:7501 --cancel 2>&1 | grep 'no server')
kill -TERM "${server_at[7501]}"; wait "${server_at[7501]}"
sleep 5
healthy >/dev/null && problem+="; its planned stop was repaired at once, with no wait"
[[ -z $problem ]] && holds "it is found by its address, and awaited"
bug "$problem"
