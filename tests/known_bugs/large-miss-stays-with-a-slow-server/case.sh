# shellcheck shell=bash
# Kind: broken promise.
# P5: with one failure "a miss takes under 5 s" (promises.md). A server that an owner "keeps waiting far longer for" is
# replaced in 1.2 to 2 s (internals/coordinator.md).
# One idle server of three sends at 10 Mbit/s. Each miss of a 16 MiB value there takes 14 s or more, though the other copy would
# answer in milliseconds. The server is never replaced, and the status stays "healthy". A longer wait ends in Unavailable.
# Cause: any byte that arrives makes a server responsive (src/client/server_links.cpp:146), so the other copy is not
# asked (shard_requests.cpp:71). Messages over 1 MiB are never timed (server_links.cpp:262), so it is never reported.
# Shows every time. The control leaves the link alone.
# A fix to try: Hedge by rate, and time large messages by their bytes.
# seconds: 67
# timing
export FARHEAP_BUDGET=64MiB
pool 1GiB 3
prog fill || unclear "the heap was not filled"
ip link set lo mtu 1500 gso_max_segs 1
if triggered; then
  { tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 10mbit &&
    tc qdisc add dev lo parent 1:1 tbf rate 10mbit burst 4k limit 16m &&
    tc filter add dev lo parent 1: protocol ip u32 match ip sport 7501 0xffff flowid 1:1; } ||
    unclear "tc cannot slow a link here"
fi
out=$(prog read)
code=$?
out="$out; $(farheap status | head -n 1 | tr -s ' ')"
case $code in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
