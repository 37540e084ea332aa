# `group.get` found absent keys of optional values

**Found by** an independent, model-run test of the client library.

**How it showed.** On a `HashMap<K, std::optional<X>>` it found 100 of 100 absent keys.

**Cause.** `std::optional(value)` of an optional is a copy, so the `nullopt` beside it became a present, empty value.

**Fix.** The result is made in place.

**Test.** `ReadInGroupTest.AnAbsentKeyIsNotAnEmptyOptional`.

**Cost.** None.

**Tried and failed.** Nothing.
