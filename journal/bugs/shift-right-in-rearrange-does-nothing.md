# `std::shift_right` in a rearrangement does nothing

**Found by** an independent, model-run test of the library.

**How it showed.** On a range of any class, it compiled and moved nothing. No release had this bug.

**Cause.** The iterator is kept from `std::ranges` by having no common reference. It still passed for one that only goes forward, so `ranges::next`, which `shift_right` calls, ignored a step back.

**Fix.** For classes it now meets no iterator concept, so `ranges::next` and `ranges::advance` do not compile. `std::shift_left` and `std::shift_right` have overloads for it.

**Test.** `StandInAlgorithmsTest.ShiftsMoveElements`, and the assertions above it.

**Cost.** A template that calls a shift on such a range, and is defined before the farheap headers, does not compile.

**Tried and failed.** Nothing.
