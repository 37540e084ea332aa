# Wide group by outgrows budget and kills

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** 1,024 means, or `distinct()` of 2,000 columns, take 195 MB with a budget of 32 MiB.

**Cause.** Rows of 16 KiB or more are dealt into as many as 256 partitions, whatever the memory, as if they were long text. Each partition has a buffer and a plan for every column.

**Fix.** The number of partitions allows 1 KiB for each column of each, in sorts and joins too. The number of threads allows 2 KiB for each output.

**Test.** `ReservationsTest.AWideGroupByHasFewPartitions`, which counts `operator new` at two scales, one ten times the other.

**Cost.** Wide rows are dealt out in more rounds, by fewer threads. Not measured.

**Tried and failed.** Bounding only the partitions, at 512 B a column, took the test's peak from 65 MiB to 21. Each thread has buffers for every column too.
