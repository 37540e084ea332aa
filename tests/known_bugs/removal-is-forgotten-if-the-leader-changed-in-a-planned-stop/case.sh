# shellcheck shell=bash
# Kind: crash or hang (a destroyed heap's name does not open until an operator acts, and the pool is DISPUTED).
# Promise: a heap is an orphan only if etcd has lost its record (COORD-1). A server with a disk may be stopped (CATCH-1).
# A server with a disk is stopped for longer than restart_wait, so its copies of "nightly" are replaced. The coordinator restarts.
# "nightly" is destroyed, and 10,000 short-lived heaps come and go. The server returns, and "nightly" is back as an orphan.
# Cause: Catalog::absent_holders (src/coordinator/state/catalog.cpp) knows a holder that the record no longer names only from its
# last report, which a new leader lacks. So the removal goes in the list that churn pushes out.
# The control leaves the coordinator running.
# A fix to try: while any server with a disk that the roll lists is away, keep every removal of a heap that is older than its absence.
# timing
# limit: 700
# slow
coordinator() { start_coordinator 7400 --shards 4 --restart-wait 2s; }  # Both only make it quicker.
make_keys; start_etcd; coordinator
farheap server --init --data-dir disk >/dev/null
start_server 7501 256MiB --data-dir disk; start_server 7502 256MiB; start_server 7503 256MiB
wait_for 30 started_with 3 && heaps make || unclear "the heap was not made"
kill "${server_at[7501]}"; wait "${server_at[7501]}"
is_replaced() { heaps make && ! farheap heap show nightly | grep -q 7501; }
wait_for 60 healthy && wait_for 60 is_replaced || unclear "the stopped server was not replaced"
if triggered; then
  kill "${coordinator_at[7400]}"; wait "${coordinator_at[7400]}"; coordinator
fi
heaps destroy && heaps churn 10050 || unclear "the short-lived heaps failed"
start_server 7501 256MiB --data-dir disk
wait_for 30 servers_up 3 || unclear "the server did not return"
sleep 3
out=$(heaps reopen) && holds "the destroyed heap's name is free"
bug "$out"
