# shellcheck shell=bash
# Promise: a call that throws Unavailable may be repeated, and works later.
# UniquePtr::reset() on a remote chain throws Unavailable in an outage. The pointer is null all the
# same, so neither a second reset() nor the destructor frees the chain, which stays until
# Heap::collect.
# Cause: UniquePtr::reset (include/farheap/unique_ptr.hpp:46) releases its claim before give_up(),
# and does not take it back. It shows in every run. The control leaves the pool in reach.
# seconds: 30
# timing
export FARHEAP_NAME=client
pool 256MiB 3
prog >out 2>&1 &
client=$!
wait_for 20 test -e ready || unclear "$(cat out)"
triggered && rules "between=server-* and=client block"
sleep 0.2 && touch go
wait_for 20 test -e tried || unclear "reset() did not end"
rules
sleep 1 && touch healed
wait $client || unclear "$(cat out)"
[[ $(cat out) == 0 ]] && holds "the chain was freed"
bug "$(cat out) nodes are left after a second reset() and a flush"
