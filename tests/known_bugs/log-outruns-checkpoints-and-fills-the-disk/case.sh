# shellcheck shell=bash
# Kind: crash or hang.
# Promise: a disk needs "3 x capacity" (operating/sizing.md), and checkpoints go "faster as the log grows" (internals/server.md).
# Four programs overwrite 160 MiB faster than the disks write (100 MB/s). No fault. The log grows until it fills disks of
# 3.3 times the capacity, in about 10 s. Checkpoints then have no room, so the pool saves nothing more, even once idle.
# Cause: nothing slows writes when checkpoints are far behind. The log may have 32 MiB on its way to the disk, and all
# checkpoints 2 MiB (src/server/disk/log.hpp:96, 129, 135-136), so the log takes most of a busy disk. A full disk then
# starts no checkpoint (src/server/disk/log_cutting.cpp:26).
# Shows every time. The control has one program with small flushes. It needs root, FUSE and loop devices.
# A fix to try: Refuse writes while `is_far_behind_`. Keep room for one checkpoint.
# seconds: 61
# timing
trap '{ kill -9 "${server_at[@]}"; wait "${server_at[@]}"; umount -l d750? drive750?; rm image*; } 2>/dev/null' EXIT
make_keys; start_etcd; start_coordinator
for port in 7501 7502; do
  truncate -s 900M image$port && mkfs.ext4 -q -m 0 -b 4096 image$port && mkdir d$port && drive image$port drive$port 100 &&
    mount -o loop drive$port d$port && farheap server --init --data-dir d$port/data || unclear "cannot make a disk"
  start_server $port 256MiB --data-dir d$port/data
done
wait_for 30 servers_up 2 || unclear "the pool did not start"
savers=()
for heap in $(triggered && echo a b c d || echo a); do
  FARHEAP_BUDGET=128MiB saver "$heap" "$(triggered && echo 4000 || echo 50)" 10000 >/dev/null &
  savers+=($!)
done
wait_for 45 grep 'disk is full' server-750?.log
{ kill -9 "${savers[@]}"; wait "${savers[@]}"; } 2>/dev/null
sleep 20
out=$(keys put new 10 first) && holds "the pool still saves"
grep -q 'disk is full' server-750?.log || unclear "the program failed: $out"
size() { du -cm "$@" | awk 'END { print $1 }'; }
bug "idle for 35 s, with $(size d7501/data/log-*) MiB of log and $(size d7501/data/shard-*) of checkpoints: $(farheap status | head -n 1)"
