# shellcheck shell=bash
# Promise: cut off from the pool, calls throw Unavailable and lose nothing; "if a copy is assigned
# through a write guard, a shared object gains an owner".
# Two resident pages have a shared style each. While the pool is out of reach for longer than the
# timeout, the program assigns one page's style to the other through a write guard. Nothing throws,
# and a later flush succeeds. The field is then null, and its old, flushed style has been freed.
# Cause: ValueChange::adopt_in_place (src/containers/value_change.cpp:269) takes any failure to add
# an owner for a freed object, and clears the field in silence. It shows in every run. The control
# leaves the pool in reach.
# seconds: 30
# timing
export FARHEAP_NAME=client
pool 256MiB 3
prog make || unclear "the pages were not made"
prog assign >out 2>&1 &
client=$!
wait_for 20 test -e ready || unclear "$(cat out)"
triggered && rules "between=server-* and=client block"
sleep 0.2 && touch go
wait_for 20 test -e assigned || unclear "the guard did not end"
rules
sleep 1 && touch healed
wait $client || unclear "$(cat out)"
out=$(prog show 2>&1)
[[ $out == "style: new"* || $(cat out) == threw* ]] && holds "$(cat out); $out"
bug "$(cat out); after a restart, $out"
