# Distant time in a cell becomes 1969

**Found by** an independent, model-run test of the library's calls.

**How it showed.** `sys_days::max()` in a `std::vector<Cell>` was stored as 1969-12-31.

**Cause.** `Cell` was a `std::variant`, so `std::chrono` converted the time, and overflowed.

**Fix.** `Cell` derives from the variant and saturates. That replaces `PassedCell` and four overloads. `Timestamp` is
still a standard type.

**Test.** `CellTest.ADistantTimeBecomesTheMostDistantTimestamp`.

**Cost.** Traits such as `std::variant_size` need `Cell::variant`.

**Tried and failed.** A `Timestamp` that the program makes itself still overflows inside `std::chrono`, as it does for a `std::vector` (`tests/known_bugs/distant-time-overflows-a-timestamp`).
Only a class of our own could saturate. In a sketch of one, `std::max(t, t + 1h)`, `std::min(t, Timestamp::max())` and `std::get` by the standard type no longer compiled.
