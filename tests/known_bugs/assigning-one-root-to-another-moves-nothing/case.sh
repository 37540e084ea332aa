# shellcheck shell=bash
# Kind: wrong answer (flushed writes are missing from the root that the program wrote them to).
# Promise: P3; ordinary C++ on a far container "gives the standard answer or does not compile" (changelog).
# std::swap of two containers is now refused, but with two roots these still compile and exchange only the handles:
# `live = std::move(staged)`, `std::ranges::swap(live, staged)`, and std::swap of two structs that each hold one.
# The program sees the standard result, adds to `live` and flushes. The next run finds `live` as it was before.
# 0.5.0: has it too. The fix of swap-with-a-temporary-loses-flushed-writes misses it. Shows every time. The control copies elements.
# Cause: ContainerSpace::operator= (src/containers/container_handle.cpp) refuses only a temporary over a root.
# A fix to try: Refuse a different root too, with the same way out (assign `{}` first). The cost: erase() or sort on a
# std::vector of roots' handles would throw, as erase() already does when it moves a temporary over a root.
# seconds: 4
pool
out=$(prog "$(triggered && echo handles || echo elements)")
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
