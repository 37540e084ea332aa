# To int overflow drops rows from aggregates

**Found by** an independent, model-run test of the library's calls.

**How it showed.** `to_int` and `add_seconds` gave null for 1e19, so filters and aggregates skipped the row.

**Cause.** The kernel made such a result null.

**Fix.** It throws `InvalidArgument`, as other overflows do. A server of 0.5.0 gives null until it is upgraded.

**Test.** `UnfitValuesTest.ANumberTooLargeForAnIntegerThrows`.

**Cost.** A query that relied on the null must filter first.

**Tried and failed.** Nothing.
