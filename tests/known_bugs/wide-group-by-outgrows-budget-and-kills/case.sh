# shellcheck shell=bash
# Kind: crash or hang.
# Promise: a frame has up to 2,048 columns, and a query runs "in bounded local memory" (docs/reference/dataframe.md). No fault.
# The mean of each of 1,024 columns, by a key with many values, takes about 195 MB with a budget of 32 MiB, and the
# process is killed. distinct() over 2,000 columns takes as much.
# Cause: rows of 16 KiB or more are dealt into as many as 256 partitions, whatever the memory, as if they were long text
# (src/containers/frame/partitions.cpp:26-30). Each partition has a buffer and a plan for every column.
# Shows every time. The control takes the means of 256 of the columns.
# A fix to try: Bound the fan-out by the columns too.
# seconds: 10
# timing
pool
prog load || unclear "the load failed"
out=$(capped $((128 << 20)) prog "$(triggered && echo trigger || echo control)" 2>&1)
case $? in
  0) holds "$out" ;;
  137) bug "the group-by was killed in a cgroup of four times its budget" ;;
  *) unclear "the program failed: $out" ;;
esac
