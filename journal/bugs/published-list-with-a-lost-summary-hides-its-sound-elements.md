# Published list with a lost summary hides its sound elements

**Found by** an independent, model-run test of published heaps, inspection and metrics in 0.7.0.

**How it showed.** With two servers lost, `root()` threw `UsageError` for a list whose summary or mark lay in the lost shard, so `for_each_sound` could not run.

**Cause.** Such a list is stale, and its rebuild wrote.

**Fix.** A reader follows the links without writing. It keeps the size, and any back link that is wrong, in its own memory. See [the decision](../readers-never-write.md).

**Test.** `Readers.RebuildAListWithNoSummaryInTheirOwnMemory`, which blanks the summary and spoils every back link.

**Cost.** Each reader walks such a list once.
