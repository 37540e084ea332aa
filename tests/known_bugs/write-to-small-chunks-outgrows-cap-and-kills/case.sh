# shellcheck shell=bash
# Kind: crash or hang.
# Promise: the budget "covers objects, their index and buffers" (docs/reference/library.md), and a chunk size may be
# "from 64 B to 32 KiB" (docs/reference/containers.md). No fault.
# A program with a budget of 192 MiB and 72 MiB of its own is capped at 300 MiB. It calls write() with those 72 MiB
# on a Vector<uint64_t, 64>, and is killed.
# Cause: try_pin_run (src/containers/sequence_runs.cpp:79-97) weighs only the chunks' bytes. It then makes a list
# entry, a WritePin and a pin-table slot for each chunk, all outside the budget, which take more than the chunks do.
# Shows every time. The control has the default chunks of 32 KiB.
# A fix to try: Count each chunk's overhead, and charge it.
# seconds: 11
# timing
pool 2GiB 3
triggered && chunk=64 || chunk=32768
for try in 1 2; do
  FARHEAP_BUDGET=192MiB capped $((300 << 20)) prog $chunk "h$try" >log 2>errors
  code=$?
  grep -q loaded log || unclear "status $code while loading: $(cat log errors)"
  ((code == 137)) && bug "with a budget of 192 MiB, a write() of 72 MiB was killed at a limit of 300 MiB (try $try)"
  ((code == 0)) || unclear "status $code: $(<errors)"
done
holds "$(tail -n 1 log)"
