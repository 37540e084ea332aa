# shellcheck shell=bash
# Kind: crash or hang.
# Promise: the budget "covers objects, their index and buffers", and by default fits the cgroup's limit
# (docs/reference/library.md). Heap::clone works "from any process" (docs/operating/clones.md). No fault.
# A program with the default budget and a cap of 128 MiB reads its 40 values of 20 MiB, and clones its heap. It is killed.
# Only the command's manual says that a copy takes memory (docs/operating/cli.md).
# Cause: a clone has pages of eight shards in flight, each with a whole value, and charges them to no budget
# (src/runtime/api/heap_image.cpp:18, 162).
# Shows in about three tries of four. The control clones as many bytes in values of 1 MiB, under the same cap.
# A fix to try: Bound the pages by bytes, and charge them.
# seconds: 20
# timing
pool 3GiB 3
mib=$(triggered && echo 20 || echo 1)
FARHEAP_BUDGET=128MiB prog load "$mib" >out 2>&1 || unclear "the load failed: $(<out)"
unset FARHEAP_BUDGET
for try in {1..6}; do
  rm -f has-read
  capped $((128 << 20)) prog clone "$mib" "copy$try" >out 2>&1
  code=$?
  [[ -e has-read ]] || unclear "the reads ended with status $code: $(<out)"
  ((code == 137)) && bug "a clone of values of $mib MiB was killed at a limit of 128 MiB, with the default budget (try $try)"
  ((code == 0)) || unclear "status $code: $(<out)"
  farheap heap remove "copy$try" >/dev/null 2>&1
done
holds "$(<out)"
