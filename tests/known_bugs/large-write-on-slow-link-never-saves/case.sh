# shellcheck shell=bash
# Promise: objects may have 64 MiB; a flush returns; only failed servers are replaced.
# Traffic to the servers is limited to 100 Mbit/s, with no loss. Two copies of one 64 MiB value need
# 11 s, but they are never saved: the owner counts bytes that arrive as progress, and not bytes that
# it sends. So it reports servers that are busy receiving its frame, the leader ousts them after 2
# s, and the upload starts over, for ever. The pool is DEGRADED meanwhile. The control saves the
# same bytes as 64 values.
# Cause: src/client/server_links.cpp:129 and :348, and the redial after 10 s (:23). It shows on
# every run. It needs tc.
# seconds: 30
# timing
export FARHEAP_BUDGET=300MiB
pool 512MiB 4
ip link set lo mtu 9000 && tc qdisc add dev lo root handle 1: htb &&
  tc class add dev lo parent 1: classid 1:1 htb rate "${RATE:-100mbit}" quantum 9000 &&
  tc filter add dev lo parent 1: protocol ip u32 match ip dport 7488 0xffe0 flowid 1:1 ||  # Ports 7488 to 7519.
  unclear "tc does not work here"
values=(64 1)
triggered && values=(1 64)
timeout 55 prog "${values[@]}" >out 2>&1 &
program=$!
degraded=0
until ended $program; do
  healthy >/dev/null || ((++degraded))
  sleep 1
done
sent=$(tc -s class show dev lo | awk '/Sent/ { print int($2 / 1048576); exit }')
saw="$sent MiB were sent, and the pool was degraded in $degraded checks"
wait $program && holds "$(<out); $saw"
bug "64 MiB were not saved in 55 s; $saw $(<out)"
