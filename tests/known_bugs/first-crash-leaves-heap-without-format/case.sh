# shellcheck shell=bash
# Promise: pointers stay valid in an imported heap.
# A program crashes in its first root() on a new heap, while it cannot reach two servers. The ID
# block is saved and the format record is not. No later owner writes that record, so the heap counts
# as empty for good: it works, and exports and imports with status 0, but every pointer in the
# restored copy throws UsageError.
# Cause: src/runtime/heap/catalog.cpp:155 writes the format only if there is no ID block, and the
# two go out together to different shards. Line 109 then takes "no format" for "no pointers". Line
# 64 also skips free_leftovers(). A few heaps of the 64 show it. CONTROL=1 crashes with the network
# whole.
# seconds: 30
# timing
pool 256MiB 3
FARHEAP_NAME=first prog start &
first=$!
wait_for 30 test -e opened || unclear "the heaps did not open"
sleep 0.2
triggered && rules 'from=first to=server-7501 block' 'from=first to=server-7502 block'
sleep 0.1
touch go
sleep 1
kill -9 $first
prog fill || unclear "the second program failed"
broken=0
for i in {0..63}; do
  prog read "h$i" || unclear "h$i is unreadable before its backup"
  { farheap heap export "h$i" "backup$i" && farheap heap import "backup$i" "copy$i"; } >/dev/null ||
    unclear "the backup of h$i failed"
  prog read "copy$i" >>errors || ((++broken))
done
((broken == 0)) && holds "the pointers of all 64 restored heaps work"
bug "$broken of 64 restored heaps have lost their pointers: $(head -n 1 errors)"
