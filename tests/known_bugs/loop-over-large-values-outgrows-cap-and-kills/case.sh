# shellcheck shell=bash
# Kind: crash or hang.
# Promise: the budget "covers objects, their index and buffers", and by default fits the cgroup's limit
# (docs/reference/library.md). No fault.
# One thread loops over a HashMap of 40 values of 20 MiB, with the default budget and a cap of 128 MiB. It is killed.
# Cause: a loop asks for four pages beyond the one that it holds (src/runtime/heap/scan.cpp:13, 82-85), and a page has
# at least one whole value. Pages are not charged to the budget, and their number does not follow their size.
# Shows every time. The control reads the same values with get(), under the same cap.
# A fix to try: Charge pages, and ask for fewer when they are large.
# seconds: 17
# timing
pool 2GiB 3
FARHEAP_BUDGET=128MiB prog load >out 2>&1 || unclear "the load failed: $(<out)"
unset FARHEAP_BUDGET
triggered && role=loop || role=get
for try in 1 2 3; do
  capped $((128 << 20)) prog $role >out 2>&1
  code=$?
  ((code == 137)) && bug "a $role over values of 20 MiB was killed at a limit of 128 MiB, with the default budget (try $try)"
  ((code == 0)) || unclear "status $code: $(<out)"
done
holds "$(<out)"
