# Ordered map misses keys after operator is removed

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** After a key's own `operator<` is removed, an `OrderedMap` opens and misses stored keys.

**Cause,** from reading. The new build alone decides whether to check, and it has no code of its own in the order (include/farheap/ordered_map.hpp:162, `program_decides_order` in detail/key_checks.hpp). By reading, the same goes for a HashMap's key with a `std::set<int, std::greater<>>` that becomes a `std::set<int>`, and a string's own character traits are never checked.

**Fix.** None yet. One to try: Always read the root's key stamp, and check if there is one. Count character traits as the program's code.

**Test.** `tests/known_bugs/ordered-map-misses-keys-after-operator-is-removed`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
