# shellcheck shell=bash
# Promise: the pool stays under its limit.
# No fault. With 80 small open heaps, one more heap fills the pool. It ends 2% over its limit, a
# third of the way into the repair headroom.
# Likely cause: an eighth of the unused capacity absorbs overhead (Ledger::slack,
# src/server/replica/ledger.cpp), so the overhead that counts as used grows as credit that has
# already been sold is spent. Shows every time. The control has no small heaps.
# seconds: 30
# timing
pool 64MiB 2
heaps=0
triggered && heaps=80
prog idle $heaps >idle.out 2>&1 &
wait_for 60 grep -q ready idle.out || unclear "no idle heaps: $(cat idle.out)"
sleep 3
prog fill >/dev/null || unclear "the filler failed"
sleep 1
space=$(farheap status | grep '^Space' | tr -s ' ')
(($(sed -E 's/.*\(([0-9]+)%\).*/\1/' <<<"$space") > 100)) && bug "$space"
holds "$space"
