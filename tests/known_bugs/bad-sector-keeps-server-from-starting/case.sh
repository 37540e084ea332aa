# shellcheck shell=bash
# Kind: broken promise.
# Promise: with a damaged disk, a server drops "the copies that the damage touches" (internals/server.md), and each
# "is refilled" (reference/failures.md, With disks).
# Reads of one checkpoint give a medium error. The server exits at every start with "No data available", so all its
# sound copies are out too.
# Cause: only EIO counts as damage (src/server/disk/file_disk.cpp:144). Files are read with O_DIRECT, where Linux
# passes on the block layer's own code: ENODATA for a medium error, and EILSEQ for a failed integrity check.
# Shows every time. strace injects the error, since a loop device gives only EIO. The control injects EIO.
# A fix to try: Take ENODATA, EILSEQ, EBADMSG and EUCLEAN as damage.
# timing
make_keys; start_etcd; start_coordinator
for port in 7501 7502; do farheap server --init --data-dir d$port && start_server $port 64MiB --data-dir d$port; done
wait_for 30 servers_up 2 || unclear "the pool did not start"
for round in 1 2 3 4 5 6 7 8; do keys put h 5000 $round || unclear "the load failed"; done
sleep 3
{ kill -9 "${server_at[7501]}"; wait "${server_at[7501]}"; } 2>/dev/null

checkpoints=("$PWD"/d7501/shard-*[0-9a-f])
for _ in 1 2 3; do
  strace -f --seccomp-bpf -o trace -P "${checkpoints[-1]}" -e trace=pread64 \
    -e inject=pread64:error="$(triggered && echo ENODATA || echo EIO)" \
    farheap server --listen 127.0.0.1:7501 --coordinators "$FARHEAP_POOL" --secret-file secret \
    --failure-domain 7501 --capacity 64MiB --data-dir d7501 2>>server-7501.log &
  wait_for 8 ended $! && started= || started=yes
  grep -q INJECTED trace || unclear "no read failed"
  [[ -n $started ]] || continue
  wait_for 30 healthy && out=$(keys check h 5000 8) && holds "it started, and was refilled: $out"
  unclear "it started, but: $(farheap status | head -n 1)"
done
bug "three starts failed: $(tail -n 1 server-7501.log)"
