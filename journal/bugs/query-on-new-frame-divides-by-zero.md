# Query on new frame divides by zero

**Found by** an independent, model-run test of an analyst's everyday use.

**How it showed.** A root frame that has had no append yet has no columns. with_column("id", row_number()) on it is
accepted, and size() is 0, but head, to_batch, collect, sort, join and write_csv then kill the process with SIGFPE. Its
unflushed writes go with it.

**Cause**, with lines as in 0.3.0: part_bytes divides by the number of stored columns, which is 0
(src/frame/query/row_scan.cpp:29).

**Fix.** The estimate of a part's size counts at least one stored column.

**Test.** `QueryTest.AFrameWithNoColumnsYetHasNoRows`.

**Cost.** None.

**Tried and failed.** Nothing.
