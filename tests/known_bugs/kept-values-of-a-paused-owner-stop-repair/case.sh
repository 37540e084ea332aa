# shellcheck shell=bash disable=SC2154
# Promise: OPS-8 (the pool keeps room to repair its largest server) and OPS-3 (repair restores two copies).
# An owner hangs, as one whose host has vanished seems to.
# It stops in a flush that erases 400 MB, another heap fills the pool, and one server of three dies. The repair never ends.
# Cause: what is kept counts as used only once the owner's last connection has closed
# (note_owner_gone in src/server/replica/heap_copy.cpp). A silent owner's connections stay open.
# CONTROL=1 stops the program after the flush and its watermark.
# timing: the erasures must reach the servers before the program stops.
# seconds: 20
pool 512MiB 3
FARHEAP_NAME=client prog erase &
owner=$!
wait_for 60 test -e stored || unclear "the first program failed"
triggered && rules "from=server-* to=client block"
sleep 0.1
touch go
sleep 0.5
kill -STOP $owner
sleep 1
prog fill || unclear "the second program failed"
space=$(farheap status | grep -oE '[0-9.]+ .?i?B of [^,]*')
healthy >/dev/null || unclear "the pool was not healthy"
kill -9 "${server_at[7501]}"
sleep 1
wait_for 12 healthy && holds "the repair ended, from $space"
bug "from $space: $(farheap status | grep ^Repair)"
