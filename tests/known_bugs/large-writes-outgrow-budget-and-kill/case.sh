# shellcheck shell=bash
# Promise: the budget covers objects, index and buffers.
# 16 threads read and change 4 MB values in place, with a budget of 64 MiB. The program allocates
# nothing, but the process grows to over twice the budget, and is killed at a limit of 128 MiB.
# Cause: every thread that helps to evict asks for room before any has copied, the outbox never
# refuses a copy, and it is charged only afterwards (src/runtime/memory/evictor.cpp, take_sweep;
# Space::try_save; WriteBackRoom::count). And each copy comes from malloc
# (src/client/record_run.cpp:60, add_across_pages), which keeps freed ones in each thread's arena:
# the server sets M_MMAP_THRESHOLD against that, and the client does not. Shows in nearly every try.
# seconds: 30
# timing
pool 1GiB 3
triggered && threads=16 || threads=1
for try in 1 2 3; do
  FARHEAP_BUDGET=64MiB capped $((128 << 20)) large $threads >log 2>errors
  code=$?
  grep -q loaded log || unclear "status $code while loading: $(cat errors)"
  ((code == 137)) && bug "with a budget of 64 MiB and $threads threads, it was killed at a limit of 128 MiB (try $try)"
  ((code == 0)) || unclear "status $code: $(cat errors)"
done
holds "$threads threads: $(tail -n 1 log)"
