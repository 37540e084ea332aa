# Wide group by outgrows budget and kills

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** 1,024 means, or `distinct()` of 2,000 columns, take 195 MB with a budget of 32 MiB.

**Cause,** from reading. Rows of 16 KiB or more are dealt into as many as 256 partitions, whatever the memory, as if they were long text (src/containers/frame/partitions.cpp:26-30). Each partition has a buffer and a plan for every column.

**Fix.** None yet. One to try: Bound the fan-out by the columns too.

**Test.** `tests/known_bugs/wide-group-by-outgrows-budget-and-kills`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
