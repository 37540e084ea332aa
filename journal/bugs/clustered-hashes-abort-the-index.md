# Neighbouring hashes aborted the index

**Found by** making keys resident in the index's own order.

**How it showed.** The process aborted in `Index::move`. Also, an insert into a cluster that the largest table could not spread out retried for ever.

**Cause.** A bucket counts in one byte the entries that have passed it. Inserts keep that low by asking for growth, but a shrinking
gives neighbouring hashes one home, and had only a check. Inserts also asked for growth where there could be none.

A scan's order does not cause it: the pool lists keys by the top bits of their hashes, and the index uses the low 40 at most.

**Fix.** A count that reaches 255 stays there until the partition is next moved. In a partition that cannot grow, an insert goes as far as it must.

**Test.** `IndexFitterTest.NeighbouringHashesSurviveAShrinkingThatGivesThemOneHome` and `AnInsertDoesNotWaitForATableThatCannotGrow`.

**Cost.** Counting takes a compare-and-swap, which was not timed. Lookups in a cluster are linear, and inserts into it still grow the whole table.
An insert into a largest partition with no free slot still waits for an entry to leave. That takes keys chosen by their hashes.

**Tried and failed.** Nothing.
