# shellcheck shell=bash
# Kind: lost data.
# Promise: after a power cut "nothing saved is lost, in whatever order the machines return" (promises.md).
# After a power cut, reads of the checkpoints give EIO for one start of each server, as when shared storage is slow to
# come back. No byte on either disk is wrong. Each start deletes those files at once, before it has heard a coordinator
# or a twin. At the next start all reads work, but the heap is gone.
# Cause: FileDisk::read turns EIO into zeros (src/server/disk/file_disk.cpp:146), so the checkpoint counts as damaged
# (loader.cpp:197), and is removed with no proof that another copy exists (loader.cpp:228).
# Shows every time. strace injects the error. The control has no read error.
# A fix to try: Set such files aside until the copy has been refilled.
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
for port in 7501 7502; do
  faults=()
  for file in "$PWD"/d$port/shard-*; do faults+=(-P "$file"); done
  triggered && faults+=(-e inject=pread64:error=EIO)
  strace -f --seccomp-bpf -o trace$port -e trace=pread64 "${faults[@]}" timeout --foreground -s KILL 4 \
    farheap server --listen 127.0.0.1:$port --coordinators "$FARHEAP_POOL" --secret-file secret \
    --failure-domain $port --capacity 64MiB --data-dir d$port 2>>server-$port.log
  ! triggered || grep -q INJECTED trace$port || unclear "no read failed"
done
after=$(find d750? -name 'shard-*' | wc -l)

start_coordinator; serve 7501; serve 7502
wait_for 30 servers_up 2 || unclear "the servers did not return"
wait_for 10 healthy
out=$(keys check h 5000 8)
case $? in
  0) holds "$out" ;;
  10 | 11) bug "$after of $before sound checkpoints are left: $out" ;;
  *) unclear "the reader failed: $out" ;;
esac
