# shellcheck shell=bash
# Kind: wrong answer.
# Promise: docs/operating/operations.md, "a copy of the disk": the second "takes the first's place if that falls silent. The first then ends with an error."
# A second server runs from an image of the first, with the same `advertise`, and waits. The first is cut off from the coordinators only. The second
# is briefed in its place, but the address, and the owner's connection, still lead to the first, which hears no record and no refusal. Once the second
# has filled a shard, here after another server's death, the owner reads that shard from the first. It gets values from before its own flush.
# Cause: run IDs are compared only on the control link. A Welcome has none, so the leader's lifeline to the first passes for the second's
# (Lifelines::watch, src/coordinator/lifelines.hpp:21), and the second counts as reached. The owner routes reads by server ID (publish_routes,
# src/client/session_core.cpp:102), whatever record the process at the other end holds.
# Fix to try: brief no restarting process while the lifeline to an earlier run of its ID is open and unreset. Or put the run ID in the Welcome, and count a
# server as reached only if that matches its heartbeats. Or have the owner read from a member only once it has confirmed the epoch since which it is one.
# Control: the second has an address of its own.
# seconds: 35
# timing
make_keys; start_etcd; start_coordinator
for p in 7501 7502 7503; do farheap server --init --data-dir disk$p >/dev/null; start_server $p 256MiB --data-dir disk$p; done
wait_for 30 servers_up 3 || unclear "no pool"
touch write; prog >out &
written() { wait_for 20 test ! -e write || unclear "no flush: $(tail -n 1 out)"; }
written
kill -STOP "${server_at[7501]}"; cp -a disk7501 image; kill -CONT "${server_at[7501]}"
touch write; written
start_server 7601 256MiB --data-dir image --advertise "127.0.0.1:$(triggered && echo 7501 || echo 7601)"
sleep 2
rules "between=server-7501 and=coordinator-* block"
sleep 4
touch write; written
wait_for 20 healthy && ! grep WRONG out || unclear "not as expected before the kill"
kill -9 "${server_at[7502]}"
wait_for 20 grep WRONG out && bug "$(sleep 1; grep WRONG out | tail -n 1)"
holds "every read was right; $(tail -n 1 out)"
