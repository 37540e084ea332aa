# shellcheck shell=bash
# Kind: wrong answer (pointers dangle after a crash).
# Promise: CORE-4. To free an object and then remove its pointer "is as safe if the removal follows within 10 s"
# (docs/reference/failures.md).
# A program runs the usual `for (auto [key, p] : map) p.free(); map.clear();` on 40,000 entries with
# consecutive IDs, on 32 MiB, and crashes just before the clear. Each object has a SharedField, and each two share one value.
# With MODE=list nothing is shared, but the loop also pops a List of plain numbers, which has the same effect.
# Cause: Barrier::shorten (src/runtime/write_back/barrier_deferring.cpp) lets no other erasure go once any free is
# PlainFree::kWithOwned. So the erasures of a list's nodes, or (inferred) of the marks that a dropped share writes, fill the
# list, and a whole barrier starts.
# Shows every time. In the control nothing is shared, and no list is popped.
# A fix to try: Hold back only the container of marks, since no object can own a node or a chunk. A mark's key names its object,
# so its erasure could be deferred as a bit too.
# timing
pool
prog "$(triggered && echo "${MODE:-shared}" || echo alone)" 2>run.err
(($? == 137)) || unclear "the program failed: $(<run.err)"
out=$(prog check)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the check failed: $out" ;; esac
