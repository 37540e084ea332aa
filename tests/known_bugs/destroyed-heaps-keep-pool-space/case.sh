# shellcheck shell=bash
# Promise: a destroyed heap leaves no space in use; PoolFull is not early.
# Jobs make a scratch heap, store one entry, and destroy it, 1,000 times in all. The pool then has
# no heap, but counts tens of MiB on each server as used, for good, and refuses a heap that fitted
# before.
# Cause: src/server/replica/holdings.cpp:9,52-65 keeps the last 1,000 dropped heaps with all their
# shards' state, still charged to the budget (heap_copy.cpp:17), and the ledger reports that as
# used. Shows every time. It takes small servers or many shards: 3 x 512 MiB fill up with --shards
# 1024, and 3 x 1 GiB at 64 shards absorb it.
# seconds: 30
# timing
pool 64MiB 3
if triggered; then
  for job in 1 2 3 4; do churn "scratch-$job" 250 & jobs[job]=$!; done
  wait "${jobs[@]}"
fi
sleep 5
state=$(farheap status | grep -E '^(Space|Heaps)' | tr -s ' \n' ' ')
[[ $state == *"Heaps 0 " ]] || unclear "$state"
out=$(prog fill h 40) && holds "$state; 40 MiB fit"
[[ $out == PoolFull* ]] && bug "$state; then storing 40 MiB: $out"
unclear "$out"
