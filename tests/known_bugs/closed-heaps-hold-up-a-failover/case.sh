# shellcheck shell=bash
# Kind: crash or hang.
# Promise: after the process and one server fail, "a reattach takes under 5 s whatever the server held" (reference/failures.md).
# Four servers hold 4,000 closed heaps of one key each, a count that operating/sizing.md lists as tried. One server falls
# silent. A restarted program's open then waits far past 5 s, mostly until Unavailable. A running program's flush waits alike.
# Cause: the wanted heap's record waits its turn behind those of all the closed ones (src/coordinator/catalog.cpp:305). Each
# batch also waits for the leader, which walks every unsettled heap each 250 ms (repair.cpp:228), and every fill of every
# heartbeat (repair.cpp:118). Closed heaps stay unsettled after the repair too (shard_review.cpp:42), so it stays busy.
# Shows every time on six cores. The control has 100 closed heaps.
# limit: 240
# A fix to try: Store open heaps' records first. Count shards at rest as settled. Bound the sweep.
# seconds: 115
# timing
pool 2GiB 4
prog crash || unclear "the heap was not filled"
prog others "$(triggered && echo 4000 || echo 100)" || unclear "the closed heaps were not made"
wait_for 30 healthy || unclear "the pool is not healthy"
prog crash || unclear "the heap was not filled"
kill -STOP "${server_at[7501]}"
out=$(prog reattach)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
