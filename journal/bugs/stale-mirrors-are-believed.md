# Mirrors that 0.3.0 had left behind were believed

**Found by** a model-run reading of the code.

**How it showed.** 0.3.0 opened a heap with a lost shard, and grew a vector whose header was lost. A newer release then read the old size from a mirror.

**Cause.** 0.3.0 frees the mirrors in the background, and not at all if it finds a shard lost or crashes early. They then miss its changes.

**Fix.** The mirrors' mark holds the epoch of the owner that made them, and is void once
[an owner of 0.3.0 has come since](journal-twin-undoes-writes-of-old-release.md). The next newer owner makes them again.

`Heap::collect` also read layouts, which may mend them, without the root's lock. It takes the lock now. That race was not reproduced.

**Test.** `LostRecords.MirrorsThatAnEarlierReleaseFailedToFreeAreNotBelieved` and `...AreMadeAgain`.

**Cost.** If 0.3.0 opens a heap after a loss, even to read, roots whose records are lost throw `DataLost` from then on. While a coordinator
of 0.3.0 leads, every second opening makes the mirrors again.

**Tried and failed.** Nothing.
