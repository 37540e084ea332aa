# shellcheck shell=bash
# Kind: crash or hang.
# Promise: a flush "throws `Unavailable` once nothing has been saved for `HeapOptions::timeout`" (reference/failures.md).
# In a pool of two, one server's disk fills, so it answers only reads. A program flushes while another of its threads
# reads large values. Nothing is saved, and the flush never returns or throws.
# Cause: any frame, even a read's answer, which goes round the sync gate, makes the server count as reachable
# (src/client/server_links.cpp:242). `UploadWatch::is_moving` takes that and an unanswered write for progress.
# Shows every time. In the control nobody reads, and the flush throws after its 3 s.
# A fix to try: Count progress only while the server takes bytes of a write.
# timing
make_keys; start_etcd; start_coordinator
mkdir disk-7501 disk-7502
mount -t tmpfs -o size=128m none disk-7501 || unclear "no file system can be mounted here"
for port in 7501 7502; do
  farheap server --init --data-dir disk-$port >/dev/null
  start_server $port 256MiB --data-dir disk-$port
done
wait_for 30 servers_up 2 || unclear "the pool did not start"
reads=0
triggered && reads=1
coproc owner { FARHEAP_BUDGET=8MiB exec job $reads; }
{ read -r line <&"${owner[0]}" && [[ $line == ready ]]; } || unclear "the values were not saved"
cat /dev/zero >disk-7501/other-file 2>/dev/null
echo >&"${owner[1]}"
began=$SECONDS
read -t 30 -r line <&"${owner[0]}" && holds "the flush ended after $((SECONDS - began)) s: $line"
((SECONDS - began >= 29)) || unclear "the program ended"
bug "a flush with a timeout of 3 s has saved nothing for 30 s, and still waits"
