# shellcheck shell=bash
# Kind: crash or hang.
# Promise: a restarted program reattaches (P3), and a full pool throws PoolFull (P4, promises.md).
# Three programs crash just after their groups' journals are saved, and another takes all the room that it can get. Each reopening takes the
# pool further past its limit. At the third the servers are over their capacity, and that heap gets Unavailable, with no fault in the pool.
# Cause: an open returns the crashed owner's credit (src/server/replica/ledger.cpp:98), which the other program buys, and the journal is then
# redone with none (journal/paid-writes.md). Showed in every run. In the control the other program is paused first.
# limit: 300
# A fix to try: Count the redo against the limit.
# seconds: 235
# timing
pool 48MiB 2
export FARHEAP_BUDGET=256MiB
used() { farheap heap show "$1" --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["used_bytes"])'; }
for h in a b c; do
  for ms in {4..30} {4..60}; do
    prog $h group ${ms}000; sleep 0.4; bytes=$(used $h)
    ((bytes > 4400000 && bytes < 8000000)) && continue 2  # The journal is saved, and little else.
    farheap heap remove $h >/dev/null
  done
  unclear "no crash came just after the journal was saved"
done
prog rival grow >rival.out &
sleep 6
triggered || kill -STOP $!
rules "between=restarted and=server-* round_trip=2ms"
for h in a b c; do
  out=$(FARHEAP_NAME=restarted prog $h open); code=$?
  space=$(farheap status | grep -o '[0-9.]* MiB of.*%)'); echo "$h: $space"
  ((code == 1)) && bug "with no fault in the pool, it is at $space, and a crashed heap does not reopen: $out"
done
holds "every heap reopened, or was refused with PoolFull. The pool is at $space"
