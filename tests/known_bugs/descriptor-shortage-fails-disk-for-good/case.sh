# shellcheck shell=bash
# Kind: crash or hang.
# Promise: a server gives its disk up for good only if that "fails a write or a sync of the log" (internals/server.md).
# A server with a hard limit of 1,024 descriptors gets 1,500 idle connections for 5 s, while a program saves. It logs
# "the disk has failed (Too many open files)", and stays silent after they have gone. A pool of two saves no more.
# The systemd unit's limit is far higher, so this takes a server that was started in another way, or ENFILE.
# Cause: a segment is closed before the next is opened (src/server/disk/file_disk.cpp:178, 120), and an accept can take its
# descriptor. Every error but a full disk is final (src/server/disk/log.cpp:194), though a failed open has written nothing.
# It is a race, which mostly shows in the first few of 20 rounds. The control makes 100 connections.
# limit: 240
# A fix to try: Retry it, as for a full disk.
# timing
trap '{ kill -9 "${server_at[@]}"; wait "${server_at[@]}"; rm -r d750?; } 2>/dev/null' EXIT
make_keys; start_etcd; start_coordinator
for port in 7501 7502; do farheap server --init --data-dir d$port; done
start_server 7501 256MiB --data-dir d7501 --workers 16 --datagram-port 7600
start_server 7502 256MiB --data-dir d7502
wait_for 30 servers_up 2 || unclear "the pool did not start"
prlimit --pid "${server_at[7501]}" --nofile=1024 && ulimit -n 2048 || unclear "cannot set the limits"
saver h 100 10000 >saver.out &
program=$!
wait_for 20 test -e saving || unclear "the program did not start"
for _ in {1..20}; do
  (
    for _ in $(seq "$(triggered && echo 1500 || echo 100)"); do exec {idle}<>/dev/tcp/127.0.0.1/7501; done
    wait_for 5 grep 'disk has failed' server-7501.log
  ) && break
  sleep 2
done
{ kill -9 $program; wait $program; } 2>/dev/null
sleep 5
out=$(keys put new 10 first) && holds "the pool still saves"
failure=$(grep 'disk has failed' server-7501.log) || unclear "the program failed: $out"
bug "20 s after the connections closed nothing is saved, and the server says:${failure#*error:}"
