# shellcheck shell=bash
# Kind: broken promise.
# Promise: a budget of 32 MiB allows a value "of about 28. Storing a larger one throws BudgetExceeded at once"
# (docs/reference/library.md), and a process reads its own latest write (P2). No fault.
# A program stores and flushes a value of 24 MiB, and then puts 2 million small entries in another map. From then on
# each read of the value throws BudgetExceeded, though nothing is dirty or guarded.
# Cause: the index has grown for the small objects. Engine::evictable_bytes (src/runtime/engine.cpp:279-284) counts
# it as fixed, so allocate (:314) refuses the read and evicts nothing, and the index never shrinks.
# Shows every time. The control puts 1,000 small entries.
# A fix to try: Count the smallest index, then evict and shrink it.
# seconds: 18
# timing
pool 1GiB 3
out=$(prog "$(triggered && echo 2000000 || echo 1000)" 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
