# shellcheck shell=bash
# Kind: crash or hang.
# Promises: a budget from the cgroup keeps the program under its limit, and a value that is too large throws BudgetExceeded
# (CORE-27; docs/reference/library.md). docs/reference/owning-pointers.md admits 50 to 150 B for each field, but no kill. No fault.
# A program with a limit of 128 MiB, and the default budget, updates one value of 12 MB: a vector of 750,000 UniqueFields.
# The kernel kills it. The manual allows values of 64 MiB.
# Cause: each field of the working copy gets an entry in a table (enter_local_field in
# src/containers/ownership/local_claims.cpp) and a LocalClaim (OpenValue::lend), which the budget neither counts nor refuses.
# Shows every time. The control's fields are plain Ptrs, of the same size.
# A fix to try: Charge the table to the budget, and throw BudgetExceeded before the copy is made.
# timing
pool 1GiB
kind=$(triggered && echo owning || echo plain)
prog fill "$kind" || unclear "the first run failed"
unset FARHEAP_BUDGET
out=$(capped 128M prog update "$kind" 2>&1)
case $? in 0) holds "$out" ;; 137) bug "the kernel killed the program in one update" ;; *) unclear "the program failed: $out" ;; esac
