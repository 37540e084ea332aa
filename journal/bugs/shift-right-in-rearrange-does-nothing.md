# Shift right in rearrange does nothing

**Found by** an independent, model-run test of the new proxies and owners.

**How it showed.** `std::shift_right` of class elements inside `rearrange` moves nothing.

**Cause,** from reading. The empty std::common_type specialisations in include/farheap/detail/rearranged_range.hpp make the iterator fail std::bidirectional_iterator, while its category says random access. libstdc++'s shift_right calls ranges::next(last, -n, first), which then does not go back. ranges::advance and ranges::next by -n should be wrong too.

**Fix.** None yet. One to try: Let the iterator model its category, and refuse projections in another way. Or overload shift_right for it.

**Test.** `tests/known_bugs/shift-right-in-rearrange-does-nothing`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
