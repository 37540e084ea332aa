# shellcheck shell=bash
# Kind: lost data. 0.5.0 has it too; the fix of passing-read-error-deletes-sound-checkpoints leaves it open.
# Promise: after a power cut "nothing saved is lost", and a shard "throws DataLost only once an operator has
# forgotten both of its servers". The changelog says that such a checkpoint "is tried again at each start".
# After a power cut, reads of the checkpoints give EIO for one start of each server, as when shared storage is slow to
# come back. Unlike in the older case, a coordinator is running. It declares every shard lost, and both servers give up
# their sound copies. At the next start all reads work, but the heap throws DataLost.
# Cause: an unloaded copy is reported as plainly missing. With both missing the shard is `lost`, and hear_doubts
# (src/coordinator/shard_review.cpp:137-148) then empties both. Log::give_up logs kEnded, renames the checkpoint and
# frees the log's segments. Renaming the files back does not help: the next start deletes them.
# Shows every time. strace injects the error. The control has no read error.
# A fix to try: While a holder with a disk reports a missing copy, neither mark the shard lost nor empty that copy until
# the others suffice or an operator runs `accept-loss`.
# timing
serve() { start_server "$1" 64MiB --data-dir "d$1"; }
make_keys; start_etcd; start_coordinator
for port in 7501 7502; do farheap server --init --data-dir d$port && serve $port; done
wait_for 30 servers_up 2 || unclear "the pool did not start"
for round in 1 2 3 4 5 6 7 8; do keys put h 5000 $round || unclear "the load failed"; done
sleep 3
{ kill -9 "${server_at[@]}" "${coordinator_at[@]}"; wait "${server_at[@]}" "${coordinator_at[@]}"; } 2>/dev/null

before=$(find d750? -name 'shard-*' | wc -l)
((before > 0)) || unclear "no checkpoint was written"
start_coordinator
tracers=()
for port in 7501 7502; do
  faults=()
  for file in "$PWD"/d$port/shard-*; do faults+=(-P "$file"); done
  triggered && faults+=(-e inject=pread64:error=EIO)
  strace -f --seccomp-bpf -o trace$port -e trace=pread64 "${faults[@]}" timeout --foreground -s KILL 12 \
    farheap server --listen 127.0.0.1:$port --coordinators "$FARHEAP_POOL" --secret-file secret \
    --failure-domain $port --capacity 64MiB --data-dir d$port 2>>server-$port.log &
  tracers+=($!)
done
wait "${tracers[@]}"
! triggered || grep -q INJECTED trace7501 || unclear "no read failed"
aside=$(find d750? -name '*.damaged' | wc -l)

serve 7501; serve 7502
wait_for 30 servers_up 2 || unclear "the servers did not return"
wait_for 20 healthy
out=$(keys check h 5000 8)
case $? in
  0) holds "$out" ;;
  10 | 11) bug "$aside of $before sound checkpoints were renamed to .damaged: $out" ;;
  *) unclear "the reader failed: $out" ;;
esac
