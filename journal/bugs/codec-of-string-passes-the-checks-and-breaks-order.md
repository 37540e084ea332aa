# Codec of string passes the checks and breaks order

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** A `Codec<std::string>` passes a root's checks, and breaks the order of an `OrderedMap`.

**Cause,** from reading. Two tests for `std::string` come before the test for a Codec: in the root's tag (include/farheap/codec.hpp:115), and in the comparison of stored keys (include/farheap/ordered_map.hpp:153).

**Fix.** None yet. One to try: Add `&& !HasCodec<T>` to both, or refuse a Codec for `std::string` when compiling.

**Test.** `tests/known_bugs/codec-of-string-passes-the-checks-and-breaks-order`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
