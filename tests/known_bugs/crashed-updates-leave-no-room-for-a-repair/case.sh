# shellcheck shell=bash
# Kind: broken promise.
# Promise: one server's loss is "a pause" (promises.md): "a pool must refuse writes while it still has the room to repair a failure"
# (internals/coordinator.md).
# A tenant's twelve programs, within its quota, change values of 6 MiB in place, and are killed together. The pool goes from 87% to about 115% of
# its limit, and stays there. A server then dies, and its shards, another tenant's too, are not repaired.
# Cause: the values that those writes replaced were kept in a server's margin. With no owner they count as used, with no regard for the limit or
# the quota (src/server/replica/ledger.cpp:134,168-171). The known issue about a crashed program's room has only an early PoolFull.
# Showed in every run. In the control the programs close their heaps.
# A fix to try: Keep counting them in the margin, or let a repair drop them.
# seconds: 52
# timing
pool 128MiB 3
farheap tenant key batch batch.key && farheap tenant quota batch 180MiB || unclear "no tenant"
fill orders 25 || unclear "no heap"
pids=()
for h in {1..12}; do
  FARHEAP_BUDGET=64MiB FARHEAP_KEY_FILE=batch.key prog h$h & pids+=($!)
  wait_for 20 test -e h$h.ready || unclear "no heap"
done
touch go; sleep 3
if triggered; then kill -KILL "${pids[@]}"; else touch stop; fi
wait "${pids[@]}" 2>/dev/null; sleep 3
before=$(farheap status | grep -o '[0-9.]* MiB of.*%)'); farheap status; farheap tenant list
kill -KILL "${server_at[7501]}"
sleep 2
wait_for 30 healthy && holds "the repair ended"
farheap status; farheap heap list
bug "the crash left the pool at $before. 30 s after one server died: $(farheap status | head -n 1 | tr -s ' ')"
