# Named empty optional differs from an empty one

**Found by** an independent, model-run test of the new proxies and owners.

**How it showed.** A named result of `at` that is an empty optional compares unequal to an empty optional.

**Cause,** from reading. For a constant stand-in, std's `operator==(const optional<T>&, const U&)` and its kin are more specialised than FARHEAP_COMPARISON (include/farheap/detail/stand_in.hpp). They take the stand-in for a value that is present.

**Fix.** None yet. One to try: Add overloads for (const std::optional<X>&, const S&) and the reverse, constrained on S being a stand-in.

**Test.** `tests/known_bugs/named-empty-optional-differs-from-an-empty-one`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
