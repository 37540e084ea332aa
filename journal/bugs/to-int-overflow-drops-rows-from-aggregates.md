# To int overflow drops rows from aggregates

**Found by** an independent, model-run test of the library's calls.

**How it showed.** `to_int` and `add_seconds` gave null for 1e19, so filters and aggregates skipped the row.

**Cause.** The kernel made such a result null.

**Fix.** It throws `InvalidArgument`, as other overflows do. A server of 0.5.0 still makes a null, so the plan negates the least integer wherever one has appeared, which that server refuses.

**Test.** `UnfitValuesTest.ANumberTooLargeForAnIntegerThrows`, `OldServersAgent.*`.

**Cost.** A query that relied on the null must filter first. Each `to_int` of a float takes six more operations, which was not timed.

**Tried and failed.** Nothing.
