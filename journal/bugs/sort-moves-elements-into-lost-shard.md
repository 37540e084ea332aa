# A sort could move sound elements into a lost shard

**Found by** a model-run reading of the code.

**How it showed.** `sort()` returned normally on a vector whose chunk was still resident, though its shard was lost.

**Cause.** Only the undo copy was checked against lost shards, and each block only as it was made.

**Fix.** Just before the first element is overwritten, the record, every block and every chunk are checked. A shard that
is lost later than that can still take elements with it, and the sequence then throws `DataLost`.

**Test.** `SortBesideLoss.ItMovesNoElementIntoALostChunk`.

**Cost.** None.

**Tried and failed.** Nothing.
