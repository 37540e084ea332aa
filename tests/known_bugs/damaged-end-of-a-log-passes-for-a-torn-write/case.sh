# shellcheck shell=bash
# Kind: wrong answer.
# Promise: if both copies of a shard are gone, its keys "never read as absent" (promises.md). accept-loss "loses nothing
# unless the copy was old" (reference/failures.md), and "only one batch is ever unsynced" (internals/disk-format.md).
# Seconds after a heap is closed, a power cut takes one disk, and garbles the last 30 blocks of the other's log. No disk
# is restored from an image. The operator follows operations.md. The pool is then "healthy", half of the flushed keys
# are absent, and the rest have old values. No log has a word about damage.
# Cause: the reader skips any number of blocks that have no sound header, and finds a gap only if a batch follows them
# (src/server/disk/entry_reader.cpp:74-77, loader.cpp:84). So many synced batches pass for one torn write.
# Shows every time. The control spares the last block, and the keys then throw DataLost.
# A fix to try: Keep the log's synced length in a second place, or bound a batch's size. Log each torn tail, and have `accept-loss` name it.
# timing
serve() { start_server "$1" 256MiB --data-dir "d$1"; }
save() { echo "$@" >&"${owner[1]}" && read -r line <&"${owner[0]}" && [[ $line == saved ]] || unclear "a save failed"; }
make_keys; start_etcd; start_coordinator
for port in 7501 7502; do farheap server --init --data-dir d$port && serve $port; done
wait_for 30 servers_up 2 || unclear "the pool did not start"
old_id=$(farheap status | awk '$1 == "127.0.0.1:7502" { print $2 }')
coproc owner { exec keys own; }
program=$!
save 1000 1; sleep 2
segments=(d7501/log-*) && log=${segments[-1]}
from=$(($(stat -c %s "$log") / 4096))
save 2000 2; save 2000 3
exec {owner[1]}>&-; wait $program || unclear "the program failed"
sleep 3
{ kill -9 "${server_at[@]}"; wait "${server_at[@]}"; } 2>/dev/null

blocks=$(($(stat -c %s "$log") / 4096 - from))
triggered || blocks=$((blocks - 1))
batches=$(tail -c +$((from * 4096 + 1)) "$log" | grep -ao FHB1 | wc -l)
dd if=/dev/urandom of="$log" bs=4096 seek=$from count=$blocks conv=notrunc status=none
rm -r d7502 && farheap server --init --data-dir d7502
serve 7501; serve 7502; sleep 3
farheap server forget "$old_id" || unclear "the old ID was not forgotten"
sleep 3; farheap heap accept-loss h; sleep 3
out=$(keys check 2000 3)
case $? in
  0 | 11 | 12) holds "$out" ;;
  10) bug "after damage to $blocks blocks, of $batches batches: $out; $(farheap status | head -n 1 | tr -s ' ')" ;;
  *) unclear "the reader failed: $out" ;;
esac
