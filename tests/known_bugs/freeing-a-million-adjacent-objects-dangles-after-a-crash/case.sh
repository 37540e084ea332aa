# shellcheck shell=bash
# Kind: wrong answer (pointers dangle after a crash).
# Promise: CORE-4. To free an object and then remove its pointer "is as safe if the removal follows within 10 s"
# (docs/reference/failures.md).
# A program frees 1,000,000 objects with consecutive IDs and no owning fields, on a budget of 32 MiB, in a pool with room to spare.
# It crashes within 9 s, before it clears their vector. The restart finds every pointer, and many of their objects are gone.
# Cause: the bits of DeferredFrees count against the list's 32nd of the budget, at 33 B for each slot of a hash table. At three
# quarters of that, is_shortening_vain_ (src/runtime/write_back/barrier_erasures.cpp) starts a whole barrier.
# It starts at about 840,000. The control has 300,000 objects.
# A fix to try: Keep full runs as ranges.
# timing
# slow
pool 1GiB
prog "$(triggered && echo "${COUNT:-1000000}" || echo 300000)" 2>run.err
(($? == 137)) || unclear "the program failed: $(<run.err)"
out=$(prog 0)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the check failed: $out" ;; esac
