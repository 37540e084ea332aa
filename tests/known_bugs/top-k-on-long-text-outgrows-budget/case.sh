# shellcheck shell=bash
# Promise: DF-6 (queries stay in the budget) and CORE-26 (the default budget fits the cgroup).
# With the default budget in a 64 MiB cgroup, top_k(50000) by a text column whose longest value has
# 4,000 bytes is killed. Sorting the whole frame by that column works.
# Cause: not known. The constant that was copied for each row is now held once.
# It shows in most runs on a busy machine. The control calls sort.
# seconds: 20
# timing
pool 256MiB 3
prog load || unclear "the load failed"
unset FARHEAP_BUDGET
query=sort
triggered && query=top_k
out=$(capped $((64 << 20)) prog $query)
status=$?
((status == 137)) && bug "$query was killed in its 64 MiB cgroup"
((status == 0)) && holds "$query: $out"
unclear "status $status: $out"
