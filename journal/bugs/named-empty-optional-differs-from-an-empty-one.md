# A named empty optional differs from an empty one

**Found by** an independent, model-run test of the library.

**How it showed.** After `const auto& x = map.at(k)`, `x == none` was false though both were empty. A generic comparison made `std::sort` run off the front of a rearranged range.

**Cause.** The standard comparisons of an optional with any value outranked those of a constant stand-in, and took it for a value that is present.

**Fix.** A stand-in for an optional has comparisons with an optional that are more specialised still.

**Test.** `StandInAlgorithmsTest.ANamedOptionalComparesAsItsValue`.

**Cost.** None at run time.

**Tried and failed.** Nothing.
