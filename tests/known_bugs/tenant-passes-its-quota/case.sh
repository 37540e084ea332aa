# shellcheck shell=bash disable=SC2154
# Promise: a quota "limits the tenant's bytes, counting both copies and prepaid credit" (docs/cli.md).
# Three programs of one tenant put values of 4 MB until PoolFull, with a quota of 60 MiB and no fault. Seven values fit, and eight
# (61 MiB of bare values, 64.9 MiB of footprint) are sometimes stored.
# Cause: not established. It may be b332380 (one copy in Allowances::obstacle), or a move, for which divide_quotas adds room.
# It is rare: 4 tries of about 70 on 57f5b69, with several sizes, and none of 82 on 9d7d861. So most runs hold; raise TRIES.
# CONTROL=1 has one program.
# seconds: 20
# timing
export FARHEAP_BUDGET=256MiB
pool 512MiB 4
farheap tenant quota default 60MiB
heaps=(h1)
triggered && heaps+=(h2 h3)
counts=
for _ in $(seq "${TRIES:-4}"); do
  rm -f go stored ./*.ready
  programs=()
  for heap in "${heaps[@]}"; do
    prog "$heap" 4000000 >>stored &
    programs+=($!)
    wait_for 10 test -e "$heap.ready" || unclear "no open"
  done
  touch go
  wait "${programs[@]}"
  count=$(awk '{ sum += $1 } END { print sum }' stored)
  counts+=" $count"
  ((count <= 7)) || bug "values stored in each try:$counts; $(sleep 1 && farheap tenant list | tail -n 1)"
  for heap in "${heaps[@]}"; do farheap heap remove "$heap" >/dev/null; done
done
holds "values stored in each try:$counts"
