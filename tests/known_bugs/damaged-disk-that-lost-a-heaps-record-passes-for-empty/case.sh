# shellcheck shell=bash
# Kind: wrong answer.
# Promise: a lost shard's keys "never read as absent" (promises.md); "a copy that is lost is never taken for an empty
# one" (internals/disk-format.md).
# In a power cut one disk is lost, and on the other two bytes are damaged, in a heap's records. The operator replaces the
# lost disk, forgets its ID and runs accept-loss, as operations.md says. The heap is then "healthy", and every key is absent.
# Cause: a heap with no readable record is not restored, so nothing marks its copies as missing (src/server/disk/
# loader.cpp:46, 153). The leader's record then makes empty ones that count as restored (src/server/replica/
# shard_copy.cpp:75-77), and those can pass the comparison.
# Shows every time. The control damages the heap's values in place of its records.
# A fix to try: If the log has a gap, or a census or checkpoint names the heap, start its copies as missing.
# timing
serve() { start_server "$1" 256MiB --data-dir "d$1"; }
make_keys; start_etcd; start_coordinator
for port in 7501 7502; do farheap server --init --data-dir d$port && serve $port; done
wait_for 30 servers_up 2 || unclear "the pool did not start"
keys put orders 1000 first && sleep 2 && keys put other 10 later && sleep 2 || unclear "the load failed"
old_id=$(farheap status | awk '$1 == "127.0.0.1:7502" { print $2 }')
{ kill -9 "${server_at[@]}"; wait "${server_at[@]}"; } 2>/dev/null

LC_ALL=C sed -i "$(triggered && echo s/orders/ordexs/g || echo s/first/firsx/g)" d7501/log-*
rm -r d7502 && farheap server --init --data-dir d7502
serve 7501; serve 7502; sleep 3
farheap server forget "$old_id" || unclear "the old ID was not forgotten"
sleep 3; farheap heap list
farheap heap accept-loss orders; sleep 3
out=$(keys check orders 1000 first)
case $? in
  0 | 11) holds "$out" ;;
  10) bug "$out; $(farheap heap list | grep orders | tr -s ' ')" ;;
  *) unclear "the program failed: $out" ;;
esac
