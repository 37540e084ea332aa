# shellcheck shell=bash
# Kind: other (a tenant stores many times its quota). It takes no fault.
# Promise: SEC-3 (docs/operating/cli.md: at its quota, which counts both copies, a tenant's allocations throw PoolFull).
# An operator removes a tenant's large heap and lowers its quota to 1 MiB. A program that starts after both commands have
# returned stores tens of MiB in a new heap.
# Cause (by reading): Allowances::divide_caps (src/coordinator/capacity/allowances.cpp) never sets a server's limit below its
# last report, which still counts the removed heap. The server has freed that, and sells it again. follow_drops corrects for
# this after a move, but nothing does after a removal.
# Fix to try: take a removed heap out of accounts_, and lower the tenant's rations, when it is removed.
# The control waits 3 s between the two commands.
# timing
pool 256MiB 4
for round in 1 2 3; do
  farheap tenant quota default 100MiB && prog large >/dev/null && farheap heap remove large || unclear "the heap could not be made"
  triggered || sleep 3
  farheap tenant quota default 1MiB && bytes=$(prog small) || unclear "the second program failed"
  ((bytes > 1048576)) && bug "under a quota of 1 MiB, a new heap stored $((bytes >> 20)) MiB of values, twice: $(farheap tenant list | tail -n 1)"
  farheap heap remove small
done
holds "the tenant stayed within its quota"
