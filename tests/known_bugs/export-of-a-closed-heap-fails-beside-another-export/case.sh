# shellcheck shell=bash
# Kind: broken promise.
# Promise: "An export needs none" of the pool's room. A copy fails with PoolFull only if servers need back what its old
# values have borrowed (docs/operating/clones.md). A closed heap has no old values, so its export borrows nothing.
# While one tenant's closed heap is exported, a second export starts, of another tenant's busy heap. When that one's old
# values outgrow the room, both fail. The first says that its owner has changed too much, though it has no owner.
# Cause: SnapshotReaders::tick (src/server/replica/snapshot_readers.cpp:99-107) ends readers in the order that they
# connected until the server's total is low enough, whatever each has borrowed. So the longest export always goes first.
# It shows in every run. The control makes the same writes with no second export.
# A fix to try: Count what each snapshot has borrowed, and end the largest.
# seconds: 12
# timing
pool 100MiB 2
farheap tenant key other other.key >/dev/null
fill closed 200 a && FARHEAP_KEY_FILE=other.key fill busy 6000 a || unclear "the heaps were not filled"
farheap heap export closed closed.farheap --rate 200KB >closed.log 2>&1 &
first=$!
sleep 1
if triggered; then farheap heap export busy busy.farheap --tenant other --rate 5MB >busy.log 2>&1 & fi
sleep 1
FARHEAP_KEY_FILE=other.key fill busy 6000 b || unclear "the other tenant's writes failed"
wait $first && holds "$(tail -n 1 closed.log)"
bug "the export of the closed heap failed: $(tail -n 1 closed.log)"
