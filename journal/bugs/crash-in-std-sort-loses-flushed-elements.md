# Crash in `std::sort` loses flushed elements

**Found by** an independent, model-run test of the client library.

**How it showed.** A crash in `std::sort(v.begin(), v.end())` lost 40,322 of 524,288 flushed elements.

**Cause.** An algorithm is many writes, and a crash keeps or loses each by itself.

**Fix.** Iterators only read. `rearrange` hands out the only range that writes, and happens whole or not at all.

**Test.** `Refused.SORTED_BY_ITERATORS`, and `std::sort(c.begin(), c.end())` in `tests/statements/statements.txt`.

**Cost.** An algorithm that writes needs room in the pool for an undo copy. A `List` takes none.

**Tried and failed.** Nothing.
