# shellcheck shell=bash
# Kind: wrong answer.
# Promise: a damaged disk "answers nothing from that copy" (reference/failures.md); keys "never read as absent" (promises.md).
# Both servers of a heap lose power. The last to go returns with that heap's checkpoints gone, and the other is
# still away. Programs then make and destroy 1,100 heaps. The heap now opens, and every key is absent.
# Cause: a heap whose copies are all missing is listed among the dropped ones (src/server/replica/holdings.cpp:71), and is
# forgotten after 1,000 more (holdings.cpp:107-118). Its next record makes it anew, with empty copies that count as
# current and complete (holdings.cpp:43-47; src/server/replica/shard_copy.cpp:66-76).
# Shows every time. The control destroys 900 heaps, and the open throws Unavailable.
# A fix to try: Never forget a heap with a missing copy.
# timing
serve() { start_server "$1" 256MiB --data-dir "d$1"; }
make_keys; start_etcd; start_coordinator 7400 --rebalance false  # So that the heap stays on two servers.
for port in 7501 7502 7503 7504; do farheap server --init --data-dir d$port; done
serve 7501; serve 7502
wait_for 30 servers_up 2 || unclear "the pool did not start"
for round in 1 2 3 4 5 6 7 8; do keys put h 5000 $round || unclear "the load failed"; done
serve 7503; serve 7504; sleep 3

for port in 7502 7501; do kill -9 "${server_at[$port]}"; wait "${server_at[$port]}"; sleep 0.5; done 2>/dev/null
rm d7501/shard-*
serve 7501; sleep 1
wait_for 30 servers_up 3 || unclear "the server did not return"
grep -q 'loaded 0 B' <(tail -n 4 server-7501.log) || unclear "some copy had no checkpoint"
churn "$(triggered && echo 1100 || echo 900)" || unclear "the other heaps failed"
sleep 3
grep -q avoided coordinator-7400.log && unclear "a server was too slow to be given the other heaps"
out=$(keys check h 5000 8)
case $? in
  0 | 11) holds "$out" ;;
  10) bug "$out" ;;
  *) unclear "the program failed: $out" ;;
esac
