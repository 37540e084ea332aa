# A sort could move sound elements into a lost shard

**Found by** a model-run reading of the code.

**How it showed.** `sort()` returned normally on a vector whose chunk was still resident, though its shard was lost.

**Cause.** Only the undo copy was checked against lost shards, and each block only as it was made.

**Fix.** The record, every block and every chunk are checked before the record is saved, and again after, just before the
first element is overwritten. A shard that is lost later than that can still take elements with it. If the copy is
then needed and cannot be read, calls on the sequence's elements throw `DataLost`.

**Test.** `SortBesideLoss.*`.

**Cost.** None.

**Tried and failed.** Nothing.
