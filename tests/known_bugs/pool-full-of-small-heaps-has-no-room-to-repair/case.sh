# shellcheck shell=bash
# Kind: other (shards keep one copy for good, so the next death loses flushed data).
# Promise: a full pool has room to repair its largest server (FULL-2), and after one server's loss the repair ends, so
# that another's loses nothing (CORE-17, B1).
# Ten servers of 256 MiB take heaps of one key each until PoolFull, which comes at about 1,900. The pool is healthy. One
# server dies. The others fill to their capacity, and 1,000 to 7,000 shards stay on one copy, with 1.5 MiB left to copy.
# It is not the known case of a shard that is too large: these hold a few hundred bytes.
# Cause, inferred: nearly all of the use is the heaps' own overhead. Ledger::overhead (src/server/replica/ledger.cpp)
# leaves out what the margin and an eighth of the unused capacity absorb. The dead server's margin is gone, and the
# repair uses up the unused capacity, so it needs more than the headroom (src/coordinator/placement/space.cpp) counted.
# A heap also costs each new server its whole table of shards, about 150 KiB here where the manual says 50.
# The control fills the pool with heaps of 20 MB. It needs 3 GB of memory and two minutes.
# A fix to try: count each server's whole overhead in the headroom, and a heap's fixed cost when choosing a target.
# timing
# limit: 600
# slow
pool 256MiB 10
FARHEAP_BUDGET=128MiB heaps fill "$(triggered && echo 4 || echo 20000000)" || unclear "the pool was not filled"
wait_for 60 healthy || unclear "the full pool is not healthy"
farheap status | head -n 2
{ kill -9 "${server_at[7501]}"; wait "${server_at[7501]}"; } 2>/dev/null
short() { farheap status | sed -nE 's/.*DEGRADED: ([0-9]+) shards.*/\1/p'; }
sleep 3
last= since=$SECONDS
until farheap status >after; do
  now=$(short)
  [[ $now == "$last" ]] || last=$now since=$SECONDS
  if [[ -n $now ]] && ((SECONDS - since >= 60)); then
    cat after
    name=$(farheap heap list | awk '/degraded/ { print $2; exit }')
    bug "$now shards have had one copy for 60 s with no progress; heap $name: $(heaps use "$name")"
  fi
  sleep 3
done
holds "every shard has two copies again"
