# shellcheck shell=bash
# Kind: lost data.
# Promise: B1 and OPS-6. "A server that only the leader can reach at its `advertise` address is `unreachable`, and takes no copy's place."
# What is left of server-that-only-the-leader-reaches-counts-as-a-copy. Two servers with no disks are restarted in turn with SIGTERM. The first
# comes back at an address that only the leader can reach. The status says "everything is on two copies", and the second is let go. Nobody can
# now read the only copies, and the restart that corrects the address loses them. Nothing has crashed.
# Cause: PeerDials::add_notes (src/server/net/peer_dials.cpp:72) reports a failure only while some third server answers, and there is none.
# In the control everyone can reach that address.
# A fix to try: Let a server go only once it has itself reached its heirs. With no other live peer, report the failure.
# timing
. "$CASE/common.sh"
make_keys; start_etcd
setpriv --regid 4242 --clear-groups farheap coordinator --listen 127.0.0.1:7400 --etcd http://127.0.0.1:2379 \
  --secret-file secret 2>coordinator-7400.log &
for port in 7501 7502; do start_server $port 64MiB; done
ready 2
fill 10000
if triggered; then
  nft add table ip f && nft add chain ip f o '{ type filter hook output priority 0; }' &&
    nft add rule ip f o meta skgid != 4242 ip daddr 127.0.1.1 tcp dport 7501 reject with tcp reset &&
    nft add rule ip f o ip daddr 127.0.1.1 meta l4proto udp drop || unclear "it needs nft"
fi
kill "${server_at[7501]}"; wait_for 30 ended "${server_at[7501]}" || unclear "the first did not stop"
sleep 2; farheap server forget 127.0.0.1:7501  # Or wait ten minutes before the second stop.
farheap server --listen 127.0.1.1:7501 --coordinators "$FARHEAP_POOL" --secret-file secret --failure-domain 7501 \
  --capacity 64MiB 2>newcomer.log &
newcomer=$!
sleep 10
wait_for 10 healthy || holds "the pool does not call itself healthy"
before=$(farheap status | head -n 1 | tr -s ' ')
kill "${server_at[7502]}"; wait_for 20 ended "${server_at[7502]}" || holds "the second server stays"
start_server 7502 64MiB; sleep 3
out=$(load check h 10000) && holds "$before; after both restarts: $out"
kill $newcomer
wait_for 5 ended $newcomer || end $newcomer
start_server 7501 64MiB; sleep 4
bug "$before; the second server was let go, and reads time out; with the address put right: $(load check h 10000)"
