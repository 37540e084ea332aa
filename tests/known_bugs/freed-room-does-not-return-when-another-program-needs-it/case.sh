# shellcheck shell=bash
# Kind: other (PoolFull in a pool that holds nothing).
# Promises: Ptr::free "gives its room back at the next flush, when the pool needs it, or after 10 s to a minute" (CHANGELOG.md),
# and CORE-11: what other heaps do not use is recalled before PoolFull, in up to 3 s (docs/reference/failures.md). No fault.
# One program fills the pool, frees every object, and idles. Another program then gets PoolFull for about 10 s.
# journal/plain-pointers.md accepts the longer wait because "whoever needs the room can recall it".
# Cause (inferred): Recall::tick (src/coordinator/capacity/recall.cpp) asks only heaps that still have credit, and this one has spent it all.
# Shows every time. The control flushes after the frees.
# A fix to try: Send the recall to every open heap on the full servers.
# timing
pool 48MiB
prog "$(triggered && echo free || echo flush)" >first.out 2>&1 &
wait_for 60 test -e freed || unclear "the first program did not finish: $(<first.out)"
out=$(prog fill)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
