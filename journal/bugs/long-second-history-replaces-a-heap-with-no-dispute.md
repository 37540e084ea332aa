# A long second history replaces a heap with no dispute

**Found by** an independent, model-run test.

**How it showed.** A program went on from an old copy after `pool recover --force`. Servers returned with a history of 40 more opens, which replaced its flushed values.

**Cause.** The old copy's roll matched its record, so the recovery went on. Records over 64 epochs apart count as related.

**Fix.** A match proves nothing unless most witnesses answer, so the heap is frozen. A record in use also makes way only for one that lists it as an ancestor.

**Test.** `ForcedRecovery.TakesNoSleepersCopyForTheLatest` and `ForcedRecovery.ALongHistoryDoesNotUnsealAHeap`.

**Cost.** As for [frozen heaps](../one-history.md#what-it-costs).
