# Prev of map iterator hangs

**Found by** an independent, model-run test of the client library.

**How it showed.** `std::prev(m.upper_bound(k))` never returned.

**Cause.** For an input iterator it counts down from -1 and calls `++`, which did nothing at the end.

**Fix.** `++` at the end throws `UsageError`, which says what to write.

**Test.** `HandlesTest.AMapsIteratorDoesNotPassTheEnd`.

**Cost.** None known.

**Tried and failed.** Nothing.
