# Distant time in a cell becomes 1969

**Found by** an independent, model-run test of the library's calls.

**How it showed.** `sys_days::max()` in a `std::vector<Cell>` was stored as 1969-12-31.

**Cause.** `Cell` was a `std::variant`, so `std::chrono` converted the time, and overflowed.

**Fix.** `Cell` derives from the variant and saturates. That replaces `PassedCell` and four overloads. `Timestamp` is
still a standard type.

**Test.** `CellTest.ADistantTimeBecomesTheMostDistantTimestamp`.

**Cost.** Traits such as `std::variant_size` need `Cell::variant`.

**Tried and failed.** Nothing.
