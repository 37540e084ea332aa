# shellcheck shell=bash
# Kind: lost data.
# Promise: losing any one server never loses a saved object. The status says "everything is on two copies".
# What is left of unreachable-server-counts-as-a-copy. A server with no disk joins with an `advertise` that works from the leader's machine
# alone, as a loopback or container address does when the two share a host. A firewall rule stands in for that. It gets 40 shards of a closed
# heap. One other server dies, and the program starts. Reads time out, and the leader gives the newcomer yet more shards. It cannot hand
# them over, so the restart that corrects its setting loses them. 0.5.0 has it too.
# Cause: `reached` (Roster::note_dial, src/coordinator/roster.cpp:224) is the leader's own dial, and a move needs only the newcomer's outward
# pull. No other server has dialled it when the old copy is released, or detached by the open (Catalog::seal).
# In the control everyone can reach that address.
# A fix to try: Before a move ends, have the member that stays dial the newcomer at its address, and treat a failure as a stalled fill.
# seconds: 21
# timing
. "$CASE/common.sh"
make_keys; start_etcd
setpriv --regid 4242 --clear-groups farheap coordinator --listen 127.0.0.1:7400 --etcd http://127.0.0.1:2379 \
  --secret-file secret 2>coordinator-7400.log &
for port in 7501 7502 7503; do start_server $port 64MiB; done
ready 3
fill 30000
if triggered; then
  nft add table ip f && nft add chain ip f o '{ type filter hook output priority 0; }' &&
    nft add rule ip f o meta skgid != 4242 ip daddr 127.0.1.1 tcp dport 7504 reject with tcp reset &&
    nft add rule ip f o ip daddr 127.0.1.1 meta l4proto udp drop || unclear "it needs nft"
fi
farheap server --listen 127.0.1.1:7504 --coordinators "$FARHEAP_POOL" --secret-file secret --failure-domain 7504 \
  --capacity 64MiB 2>server-7504.log &
newcomer=$!
sleep 12
wait_for 10 healthy
before=$(farheap status | awk '/^Health/ { health = $2 } $4 == 7504 { print health, "the new server has", $8, "shards" }')

end "${server_at[7501]}"
out=$(load check h 30000) && holds "$before; after one server died: $out"
kill $newcomer
wait_for 15 ended $newcomer || end $newcomer
start_server 7504 64MiB; sleep 4
bug "$before; after one server died, reads time out; with the setting put right: $(load check h 30000)"
