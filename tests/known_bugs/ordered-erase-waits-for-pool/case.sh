# shellcheck shell=bash
# Promise: a change within a local leaf waits for nothing.
# With the pool paused, a plain erase() in a resident leaf, which it does not empty, blocks for the
# whole timeout and then returns as usual. So does each later one that would merge.
# Cause: the optional merge (src/containers/tree/tree.cpp:93, 231-241) is a group, which waits for
# the room for groups (src/runtime/groups/commit.cpp:27-31), and its Unavailable is swallowed. It
# shows every time. The control leaves the servers running.
# seconds: 30
# timing
pool 256MiB 3
prog >out 2>&1 &
pid=$!
wait_for 60 test -e filled || unclear "the map was not filled: $(cat out)"
triggered && kill -STOP "${server_at[@]}"
touch go
wait $pid
case $? in 0) holds "$(cat out)" ;; 3) bug "$(cat out)" ;; *) unclear "$(cat out)" ;; esac
