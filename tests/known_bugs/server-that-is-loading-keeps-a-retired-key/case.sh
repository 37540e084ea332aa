# shellcheck shell=bash
# Kind: security.
# Promise: "a step is refused until every node has the one before", "any may crash at any point", and after `retire` "the old key is refused"
# (operating/rotating-keys.md).
# A restarted server is loading its disk, which takes 14 minutes at full size (a pause stands in for that). A leaked key is rotated and retired
# meanwhile, and each step reaches its file. All commands succeed. The server then joins, gets shards, accepts the retired key and refuses the new.
# Cause: it reads its keys before the load and never again (src/server/server.cpp:121,136), and it is `gone` until it listens, which the
# commands pass over in silence (apps/farheap/rotation_commands.cpp:44). Shows every time. In the control it starts after the rotation.
# A fix to try: Read them again before listening, and name the servers that were passed over.
# seconds: 17
# timing
make_keys; start_etcd; start_coordinator
for port in 7501 7502 7503; do farheap server --init --data-dir disk-$port >/dev/null 2>&1; start_server $port 512MiB --data-dir disk-$port; done
wait_for 30 servers_up 3 || unclear "the pool did not start"
hold orders 2000000 >hold.out &
wait_for 90 test -e orders.ready || unclear "no heap"
kill "${server_at[7503]}"; wait "${server_at[7503]}"
has_begun_to_load() { (($(awk '/^VmRSS/ { print $2 }' "/proc/${server_at[7503]}/status") > 40000)); }
if triggered; then
  start_server 7503 512MiB --data-dir disk-7503
  wait_for 10 has_begun_to_load; kill -STOP "${server_at[7503]}"
  (($(grep -c 'serving at' server-7503.log) == 1)) || unclear "it loaded too fast"
fi
sleep 1
for step in "tenant rotate default" "key reload" "tenant key default new.key" "tenant retire default --force" "key reload"; do
  farheap $step >step.out 2>&1 || holds "farheap $step was refused: $(tail -n 1 step.out)"
done
if triggered; then kill -CONT "${server_at[7503]}"; else start_server 7503 512MiB --data-dir disk-7503; fi
wait_for 30 servers_up 3 || holds "the server does not serve"
wait_for 30 healthy || holds "the pool does not claim to be healthy"
state=$(farheap key status | grep :7503 | tr -s ' ')
[[ $state == *current ]] && holds "the server has the new keys"
FARHEAP_KEY_FILE=new.key timeout 5 hold other 1000 >/dev/null
grep -q 'offered a key that' server-7503.log || unclear "$state, but it took the new key"
bug "every step passed with no --skip-silent, and the server's file is current. But it has rejoined with the retired key, and refuses the new one: $state"
