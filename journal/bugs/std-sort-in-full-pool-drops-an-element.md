# `std::sort` in full pool drops an element

**Found by** an independent, model-run test of the client library.

**How it showed.** `std::sort` threw `PoolFull`, and `bcda` had become `bccd`.

**Cause.** The algorithm held an element in a local variable when a write threw.

**Fix.** [Iterators only read](crash-in-std-sort-loses-flushed-elements.md), and `rearrange` undoes an algorithm that throws.

**Test.** `Refused.SORTED_BY_ITERATORS`, and the assertion in `vector_test.cpp` that strings are not sortable.

**Cost.** As for that fix.

**Tried and failed.** Nothing.
