# Many quantiles outgrow the cap and kill

**Found by** an independent, model-run test of the client library.

**How it showed.** 99 percentiles of each of 20 columns, over a frame of 6 MB, were killed at a limit of 128 MiB.

**Cause.** Each quantile and each `count_distinct` kept a decoded row group of its own until the query ended.

**Fix.** One cursor serves all of an input's fractions, in rising order. Only the cursor in use keeps its rows, and the result is made about 1 MiB at a time.

**Test.** `RankedAggregatesTest.ManyQuantilesTakeLittleMemory`.

**Cost.** Each cursor decodes one row group again for each such piece.

**Tried and failed.** Nothing.
