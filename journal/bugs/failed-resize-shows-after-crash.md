# Elements of a `resize` that threw showed after a crash

**Found by** the [program simulator](../program-simulator.md), in about one seed of 2,000.

**How it showed.** A vector was flushed and then shrunk. A `resize` to a larger size threw `PoolFull`, and the process crashed. The
restart had the flushed size, and in it the value that the failed call had been given.

**Cause.** Growth fills chunks beyond the end, where it took them to be out of sight. But the header in the pool still had the old end,
and any dirty chunk may be saved at any moment.

**Fix.** A `resize` or `append` over more than one chunk first saves a header without those positions, if any header that the pool may have covers them.

**Test.** `WholeCallsTest.ARestartSeesNothingOfFailedGrowthOverAnUnflushedCut` and `…OfAFailedAppend…`.

**Cost.** Such a call waits for one save, if the vector has shrunk since its last flush.

**Tried and failed.** Nothing. To order the header before the chunks, without a wait, was rejected: it could then overtake the chunks that
an earlier header is waiting for.
