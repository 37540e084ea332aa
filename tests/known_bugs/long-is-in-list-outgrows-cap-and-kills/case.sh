# shellcheck shell=bash
# Kind: crash or hang.
# Promise: docs/reference/dataframe.md: a query runs "in bounded local memory", which is a quarter of the budget.
# The budget is 32 MiB, and the program takes about 60 with its list of 300,000 integers. A filter by `is_in` of that
# list takes 37 MiB more, and gets it killed at a limit of 80 MiB.
# Cause: what is made from the list is not charged to the budget (src/containers/frame/binder.cpp:144-172, ValueSet).
# The control has a list of 1,000.
# timing
# seconds: 7
pool
prog build || unclear "the frame was not built"
if triggered; then values=300000; else values=1000; fi
out=$(capped $((80 << 20)) prog query $values)
status=$?
[[ $status == 137 && $out == *"the peak was"* ]] && bug "$out and the query was killed at a limit of 80 MiB"
((status == 0)) || unclear "status $status: $out"
holds "$out"
