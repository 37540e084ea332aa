# shellcheck shell=bash
# Kind: crash or hang.
# Promise: a call ends in Unavailable only "when the pool fails" (promises.md). Even after a death, the pause in saving
# "does not depend on what it held" (operating/sizing.md).
# Nothing fails. A fifth server joins a pool that is 55% full, while a program erases old keys and adds new ones. After
# about a million erasures nothing is saved until the moves end, so flushes wait or throw. The status says "healthy".
# A drain or a repair does the same. Cause: a moving shard keeps every tombstone, and refuses erasures once they take half
# of what its server may sell (src/server/replica/shard_copy.cpp:229-232; ledger.cpp:138), here on a server that is a third
# full. The leader neither gives up the optional move nor raises the allowance. Shows every time. The control only overwrites.
# A fix to try: Cancel the move, or raise the allowance for tombstones. Finish shards one at a time.
# seconds: 58
# timing
pool 192MiB 4
prog "$(triggered && echo erase || echo overwrite)" >out &
program=$!
wait_for 30 test -e filled || unclear "the heap was not filled"
# A move at full size takes many minutes (operating/sizing.md). This makes a small one take one. The program's links are left alone.
rules 'from=server-* to=server-7505 delay=700ms'
start_server 7505 192MiB
wait $program
code=$?
out="$(<out); $(farheap status | head -n 3 | cut -d, -f1,2 | tr -s ' ' | paste -sd';')"
case $code in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
