# shellcheck shell=bash
# Kind: a call that worked now fails. New since 0.5.0, where it holds.
# Promise: a group's body may make plain reads, and its limit is on what it writes. No fault.
# A body asks `contains` for 400 keys with values of 100 KB, in a budget of 32 MiB, and writes one int. It throws
# BudgetExceeded, blaming guards that the program does not hold. So do 15,000 lookups in an OrderedMap of 200 B values.
# Cause: each plain read now keeps a write pin on its value or leaf until the group ends (api/plain_reads.cpp:12,
# containers/tree/tree.cpp:106). The upgrade notes do not say so.
# Shows every time. The control counts before the group.
# A fix to try: past a share of the budget, keep a version or digest in place of the pin for members that are only read.
# At least throw at once with a message that names the cause, and add it to the upgrade notes.
# seconds: 10
# timing
pool 2GiB
out=$(prog "$(triggered && echo trigger || echo control)" 2>&1)
case $? in 0) holds "$out" ;; 10 | 134) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
