# shellcheck shell=bash
# Kind: broken promise.
# Promise: an export leaves temporaries out and needs no room, but for "the old value of each object that changes"
# (docs/operating/clones.md).
# During an export, a program changes nothing that existed at its instant. It only makes, fills and drops temporaries, one
# at a time. The export fails with PoolFull, for want of room for "old values", in a pool that is never 70% full.
# Cause: ShardSnapshots::offer_dropped (src/server/replica/shard_snapshots.cpp:136-148) keeps any table that is dropped after
# the cut, even one whose every object is newer than the cut, and that no reader will ever ask for.
# It shows in every run. In the control the program makes no temporaries.
# A fix to try: Skip tables that were made after the cut.
# seconds: 10
# timing
pool 100MiB 2
FARHEAP_BUDGET=8MiB owner >owner.log &
wait_for 30 grep -q ready owner.log || unclear "the program did not start"
farheap heap export orders orders.farheap --rate 300KB >export.log 2>&1 &
pid=$!
sleep 1
if triggered; then touch go; fi
wait $pid && holds "$(tail -n 1 export.log)"
grep -q 'no room for the old values' export.log || unclear "$(tail -n 1 export.log)"
bug "the export failed: $(tail -n 1 export.log)"
