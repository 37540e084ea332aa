# shellcheck shell=bash disable=SC2154
# Promise: with a lost shard, Cache::clear "drops the others, and then throws" (docs/containers.md), and a flush that
# covers one of the program's writes to a lost shard throws DataLost once (docs/promises.md).
# A shard is lost, and a program clears a cache that is resident. Both clear() and flush() succeed, but after a restart
# the keys of that shard throw DataLost. New in ec277f5: before it, the flush threw.
# Cause: OpenCache::drop_cut_off (src/containers/cache_core.cpp) notes only the shards that were sound, and trusts
# entries_.drop_cut_off() to throw for the others. That does not throw if their entries are resident.
# It shows every time. CONTROL=1 erases the keys one by one.
# seconds: 10
pool 512MiB 3
verb=clear
triggered || verb=erase
programs=()
for name in h{1..4}; do
  prog "$name" $verb >"said-$name" &
  programs+=($!)
  wait_for 20 test -e "ready-$name" || unclear "a program did not start"
done
kill -STOP "${server_at[7501]}" "${server_at[7502]}"
start_server 7504
start_server 7505
sleep 1.5
for port in 7501 7502; do wait_for 10 farheap server forget "127.0.0.1:$port" || unclear "no forget"; done
sleep 4
touch lost
wait "${programs[@]}"
silent=0 hit=0
for name in h{1..4}; do
  read -r lost _ < <(prog "$name" count)
  ((lost > 0)) || continue
  ((++hit))
  [[ $(<"said-$name") == told ]] || ((++silent))
done
((hit > 0)) || unclear "no shard was lost"
((silent == 0)) && holds "all $hit programs that lost a shard were told"
bug "$silent of $hit programs got no DataLost from $verb() or flush(), though cleared keys are lost"
