# shellcheck shell=bash
# Kind: lost data.
# Promise: rearrange's `change` "may move the elements of that range about with any algorithm"; containers.md says to use
# "the algorithms that take two iterators". Ordinary C++ "gives the standard answer or does not compile" (changelog).
# On a Vector of any class (struct, string, pair, optional), std::shift_right(all.begin(), all.end(), n) compiles and moves
# nothing. The program's next write overwrites the first element, and that is saved. Vectors of numbers work.
# 0.5.0: holds. This is a regression from 03ac60f3. Shows every time. The control uses std::move_backward.
# Cause, by reading: the empty std::common_type specialisations in include/farheap/detail/rearranged_range.hpp make the
# iterator fail std::bidirectional_iterator, while its category says random access. libstdc++'s shift_right calls
# ranges::next(last, -n, first), which then does not go back. ranges::advance and ranges::next by -n should be wrong too.
# A fix to try: Let the iterator model its category, and refuse projections in another way. Or overload shift_right for it.
# seconds: 4
pool
out=$(prog "$(triggered && echo shift || echo backward)")
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
