# shellcheck shell=bash disable=SC2154
# Promise: with etcd or all coordinators down, open heaps read and save.
# A planned move begins while the coordinator's link to one server is out for 0.4 s, and then the
# coordinator dies. Every server is up and the network is whole, but no flush ends until a
# coordinator leads again. It is saves-stop-when-leader-dies-mid-move, with a server in place of
# the program.
# Cause: the server answers "behind", and asks only coordinators for the record
# (`Replica::want_record`). The owner and the other servers have it, and never pass it on.
# It shows in every run. CONTROL=1 lets the server hear of the move.
# seconds: 30
# timing
pool 256MiB 3
FARHEAP_NAME=client prog >out 2>&1 &
program=$!
wait_for 30 test -e loaded || unclear "no load: $(<out)"
triggered && rules 'from=coordinator-* to=server-7502 block'
sleep 0.1
farheap server drain 127.0.0.1:7501 --no-wait || unclear "no drain"
sleep 0.3
kill -9 "${coordinator_at[7400]}"
rules
touch go
wait $program
[[ $(<out) == saved ]] && holds "the flush succeeds with no coordinator"
bug "all three servers are up, and the flush fails: $(<out)"
