# shellcheck shell=bash
# Kind: wrong answer.
# Promise: "`=` and comparisons call the element's own operators" (changelog); rearrange takes any algorithm.
# 1. With optional<string> values, `const auto& x = map.at(k); x == none` is false though both are empty.
# 2. In rearrange on a Vector<optional<int>>, std::sort with `[](const auto& a, const auto& b) { return a < b; }` finds
#    nullopt < nullopt, runs off the front, and throws out_of_range.
# 0.5.0: 1 holds, so it is a regression from 03ac60f3. It has 2. Shows every time. The control names the types.
# Cause: for a constant stand-in, std's `operator==(const optional<T>&, const U&)` and its kin are more specialised than
# FARHEAP_COMPARISON (include/farheap/detail/stand_in.hpp). They take the stand-in for a value that is present.
# A fix to try: Add overloads for (const std::optional<X>&, const S&) and the reverse, constrained on S being a stand-in.
# seconds: 6
pool 
out=$(prog "$(triggered && echo auto || echo typed)")
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
