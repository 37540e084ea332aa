# shellcheck shell=bash
# Promises: CORE-25, CORE-26, B7: a capped process keeps a heap many times its RAM. No fault.
# `cells.resize(3'000'000, Cell{style})`, where a Cell has one SharedField, makes a vector of 48 MB.
# It takes about 120 B of local memory for each element, outside the budget, and the program is killed
# at its cap of 128 MiB with the default budget.
# Cause: Vector::resize (include/farheap/vector.hpp) keeps one OwningChange open for all the elements.
# Each copy adds to OpenValue::gained_ (value_change.cpp) and OpenClaims::marked_ (open_claims.cpp).
# Shows every time. The control grows the vector to the same size in steps of 10,000.
# seconds: 10
pool 512MiB 3
unset FARHEAP_BUDGET
capped $((128 << 20)) prog "$(triggered && echo once || echo steps)"
case $? in 0) holds "it fits" ;; 137) bug "it was killed at its cap" ;; *) unclear "the program failed" ;; esac
