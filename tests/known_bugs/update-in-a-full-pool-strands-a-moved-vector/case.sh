# shellcheck shell=bash
# Kind: other (a full pool gives another error, the call cannot be repeated, and objects leak).
# Promises: B4, "In a full pool, allocation throws PoolFull", and OWN-17 admits this exception, though docs/known-issues.md
# and docs/limits.md do not. No fault.
# An update moves a vector of 20 jobs with owning fields into its value, in a full pool. It throws UsageError, which a
# handler of PoolFull misses. The caller's vector is empty, and the 20 payloads stay with no owner until Heap::collect.
# Cause: moving a whole vector runs no field's code, so ValueChange::fail_update (src/containers/ownership/value_change.cpp)
# has nowhere to give the objects back.
# Shows every time. The control copies the vector in.
# A fix to try: Throw a PoolFull that carries the working copy, so that the caller can take its jobs back.
# timing
pool 32MiB
out=$(prog "$(triggered && echo move || echo copy)")
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
