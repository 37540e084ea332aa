# shellcheck shell=bash
# Kind: lost data.
# Promise: if servers need back the room of an export's old values, "the copy fails with PoolFull, and the owner notices
# nothing" (docs/operating/clones.md). "A server's resident memory never passes its bound" (docs/internals/server.md).
# A program overwrites values of 60 MiB while its heap is exported. Both servers, 64% full and in cgroups 10 MiB above
# their bound, are killed at the same write. No other fault is needed, and every flushed object is then DataLost.
# Cause: ShardSnapshots::keep (src/server/replica/shard_snapshots.cpp:130-133) copies the old value into a string, and
# from that into the snapshot's table, and asks the memory budget for neither. Only a later tick looks at the room
# (snapshot_readers.cpp:101). Every run passes the bound, and most kill both. The control makes the same writes with no export.
# A fix to try: Check the room before the copy, and end the snapshot if it is short. Keep the old object instead of copying it.
# timing
export FARHEAP_BUDGET=400MiB
make_keys; start_etcd; start_coordinator
for port in 7501 7502; do
  capped $((510 << 20)) bash -c 'echo $$ >>pids; exec "$@"' - farheap server --listen 127.0.0.1:$port \
    --coordinators "$FARHEAP_POOL" --secret-file secret --failure-domain $port --capacity 400MiB 2>server-$port.log &
done
wait_for 30 servers_up 2 || unclear "the pool did not start: $(tail -n 1 server-7501.log)"
grep -q 'at most 500 MiB' server-7501.log || unclear "the bound has changed: $(head -n 1 server-7501.log)"
[[ $(prog write a) == ok ]] || unclear "the first writer failed"
for letter in b c d; do
  if triggered; then
    farheap heap export h $letter.farheap --rate 1MB 2>>export.log &
    wait_for 10 test -e $letter.farheap.partial && sleep 1
  fi
  wrote=$(prog write $letter)
  [[ $wrote == ok ]] || break
done
dead=0 peak=0
for pid in $(<pids); do
  kib=$(awk '/VmHWM/ {print $2}' "/proc/$pid/status" 2>/dev/null)
  if [[ -z $kib ]]; then ((++dead)); elif ((kib / 1024 > peak)); then peak=$((kib / 1024)); fi
done
if ((dead == 0)); then
  ((peak <= 502)) || bug "a server reached $peak MiB, over its bound of 500; the writer got $wrote"
  [[ $wrote == ok ]] || bug "the writer got $wrote"
  holds "the writes were saved, with a peak of $peak MiB under a bound of 500"
fi
((dead == 2)) || bug "one server was killed at 510 MiB, over its bound of 500; the writer got $wrote"
for port in 7501 7502; do start_server $port 400MiB; done
wait_for 30 servers_up 2
bug "both servers were killed at 510 MiB, over their bound of 500; the writer got $wrote, and a reader then $(prog read)"
