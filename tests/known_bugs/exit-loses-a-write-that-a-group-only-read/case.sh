# shellcheck shell=bash
# Kind: lost data, told by status 74. New since 0.5.0, where it holds with status 0.
# Promise: an exit saves every write that has returned. Beside a stuck call, "all other objects are saved".
# A put of key 2 returns. Another thread's group makes a plain read of key 1 and stays in its body. `exit(0)` waits out the
# timeout and loses the put, though the group never writes that map and never names that key.
# Cause: the plain read now keeps a write pin on the leaf (src/containers/tree/tree.cpp:106; api/plain_reads.cpp:12 for
# a hash map's own key), and the exit's flush cannot pass it.
# Shows every time. The control reads before the group.
# A fix to try: until it commits, a group has changed none of its pinned objects. So the exit can save past those pins,
# as it does past a write guard, or make the body a `RevocableCall`.
# seconds: 9
# timing
pool
prog "$(triggered && echo trigger || echo control)" 2>errors
status=$?
value=$(prog read) || unclear "the reader failed"
[[ $value == 7 ]] || bug "the status is $status, and the put of 7 is lost: the value is $value"
holds "status $status, value $value"
