# shellcheck shell=bash
# Promise: a wait for a write gives up only once, for the timeout, "some shard has not been getting its bytes through"
# (docs/protocol.md). One value takes longer than the timeout over a slow link, and the program's connections are reset once.
# It dials again and sends at the link's full rate, but the exit gives up, with status 74, and the value is not saved.
# Cause: ShardStream::awaits_only (src/client/shard_stream.cpp) counts no progress while a copy has a backoff. A broken
# link sets one (Replicator::on_refused), and only the answer to the whole frame clears it.
# It shows every time. CONTROL=1 leaves out the reset.
# seconds: 5
pool
prog 2>message &
program=$!
wait_for 30 test -e ready || unclear "the program did not start"
{ ip link set lo mtu 9000 && tc qdisc add dev lo root handle 1: htb &&
  tc class add dev lo parent 1: classid 1:1 htb rate 16mbit quantum 9000 &&
  tc filter add dev lo parent 1: protocol ip u32 match ip dport 7488 0xffe0 flowid 1:1; } || # Ports 7488 to 7519.
  unclear "tc does not work here"
sent() { tc -s class show dev lo | awk '/Sent/ { print int($2 / 1000); exit }'; }
touch go
sleep 1
if triggered; then
  for port in $(ss -tnpH | awk '/"prog"/ && $5 ~ /:750/ { sub(/.*:/, "", $4); print $4 }'); do
    ss -KH sport = ":$port" >>reset
  done
  [[ -s reset ]] || unclear "ss cannot reset connections here"
fi
sleep 0.5
before=$(sent)
wait "$program" && holds "the exit saved the value"
status=$? moved=$(($(sent) - before))
((status == 74 && moved > 1500)) || unclear "status $status, after $moved KB: $(<message)"
bug "the exit gave up with status 74, though $moved KB got through in its last 1.5 s"
