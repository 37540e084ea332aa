# shellcheck shell=bash
# Kind: crash or hang.
# Promise: if a server "is heard, but its repair of a shard gets nowhere", "the repair goes to another server" after 4 s
# (internals/coordinator.md).
# Large packets to one server of five are dropped, as with a wrong MTU. Its heartbeats arrive, but it gets no record. Another
# server dies. The shards of a closed heap that are given to the first stay on one copy for good, beside three sound servers
# with room. If the other server is only asked to stop, it never does. The status lists the deaf server as "up".
# Cause: only a server's own report of a stalled fill counts (src/coordinator/repair.cpp:133; shard_review.cpp:79), and one
# with no order has no fill. Nothing notices that it lags behind the record, or that it joins anew every 6 s.
# Shows every time. The control drops no packet.
# A fix to try: Count a member that has not reported its record's epoch for 4 s as stalled.
# seconds: 51
# timing
make_keys; start_etcd
farheap coordinator --listen 0.0.0.0:7400 --etcd http://127.0.0.1:2379 --secret-file secret 2>coordinator.log &
# This server knows the coordinator by another address, so that its packets can be told apart.
FARHEAP_POOL=127.0.0.2:7400 start_server 7501 256MiB
for port in 7502 7503 7504 7505; do start_server $port 256MiB; done
wait_for 30 servers_up 5 || unclear "the pool did not start"
prog && wait_for 10 healthy || unclear "the heap was not filled"

if triggered; then
  large=(-m length --length 1400:65535 -j DROP)
  { iptables -A INPUT -s 127.0.0.2 "${large[@]}" && iptables -A INPUT -p tcp --dport 7501 "${large[@]}"; } ||
    unclear "iptables cannot drop packets here"
fi
kill -9 "${server_at[7502]}"
sleep 2
wait_for 45 healthy && holds "the repair ended"
bug "47 s after the death: $(farheap status | grep -E '^Health|:7501 ' | tr -s ' ' | cut -d' ' -f1-11 | paste -sd';')"
