# Trace misses the round trips of `size` and `empty`

**Found by** an independent, model-run test of published heaps, inspection and metrics in 0.7.0.

**How it showed.** `HashMap::size()` waited 55 ms, and the trace had no round trip.

**Cause.** A count in the pool had no `TracedWait`.

**Fix.** It has one. So have the count before a clear, the pages of a cache's walk over its keys, and those of a query that reads a map's shards itself.

**Test.** `TraceTest.CountsTheRoundTripsOfSizeAndEmpty`.

**Cost.** None.
