# shellcheck shell=bash
# Kind: crash or hang.
# Promise: a query runs "in bounded local memory", a quarter of the budget (docs/reference/dataframe.md). No fault.
# A frame of two columns gets 1,000 more from with_column, as in one-hot coding. With a budget of 32 MiB and four cores,
# collect() or sort() grows the process to over 200 MB, and it is killed.
# Cause: a stored part of 4,096 rows widens to 32 MB on each thread. Only computed text makes a scan split its parts or
# use fewer threads (src/containers/frame/row_scan.cpp:27-35; src/containers/frame/job.cpp:82-94).
# Shows every time. The control stores the same columns, and collects those.
# A fix to try: Count computed cells too.
# seconds: 7
# timing
pool
prog load || unclear "the load failed"
out=$(capped $((128 << 20)) prog "$(triggered && echo trigger || echo control)" 2>&1)
case $? in
  0) holds "$out" ;;
  137) bug "collect() was killed in a cgroup of four times its budget" ;;
  *) unclear "the program failed: $out" ;;
esac
