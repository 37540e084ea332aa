# shellcheck shell=bash
# Kind: other.
# Promise: CORE-27 and B8. A budget of 32 MiB allows a value of about 28, and "storing a larger one throws BudgetExceeded at
# once" (docs/reference/library.md). One write does not block every thread. No fault.
# One thread appends 64 KiB to a value of 15 MiB, on a budget of 32 MiB. That waits 3 s and throws. Meanwhile every other
# thread that makes an object waits too, and its put of 200 B throws BudgetExceeded ("guards pin the whole local budget"),
# though half of the budget is free. An update that grows such a value does the same. On 128 MiB it begins at 59 MiB.
# Cause (from reading):
# a value that outgrows its block needs a second one while the first is pinned. Engine::allocate
# (src/runtime/engine.cpp) tests only whether the new block fits the budget, and then adds it to Log::demand_bytes, which
# Log::advance keeps from every other writer. That demand can never be met.
# The control's value has 8 MiB.
# A fix to try: Count the caller's pinned block in that test, and throw at once. Or save the value, and rebuild it from the pool.
# timing
pool
out=$(prog "$(triggered && echo 15 || echo 8)" 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
