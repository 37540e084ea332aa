# shellcheck shell=bash
# Kind: broken promise.
# Promise: a clone or export is lost if both servers of a shard hand it on, but "the leader puts off rebalancing the heap
# meanwhile" (docs/operating/clones.md).
# A program only adds keys while its heap is exported to a pipe. Nothing fails, and the pool is a quarter full. The leader
# spreads the heap from 8 servers to 16, moves both copies of a shard, and the export fails. To a file it would start again.
# Cause: Widener::tick and Widener::widen (src/coordinator/widener.cpp:46, 157) never look at `heap.readers`, as
# balancer.cpp:194 and gatherer.cpp:54 do. Moving at most one copy of each shard would have kept the snapshot.
# It shows in every run. In the control the program adds nothing during the export.
# A fix to try: While a heap has readers, move at most one copy of each shard.
# seconds: 34
# timing
pool 100MiB 20
owner >owner.log &
wait_for 60 grep -q ready owner.log || unclear "the program did not start"
sleep 2
farheap heap export orders - --rate 6MB >orders.farheap 2>export.log &
pid=$!
sleep 1
if triggered; then touch grow; fi
fullest=0
until ended $pid; do
  now=$(farheap status | awk '$3 == "up" && $7 + 0 > most { most = $7 + 0 } END { print most + 0 }')
  ((now <= fullest)) || fullest=$now
  sleep 0.3
done
wait $pid && holds "$(tail -n 1 export.log)"
grep -q 'handed that shard on' export.log || unclear "$(tail -n 1 export.log)"
bug "with no server over $fullest% full: $(tail -n 1 export.log)"
