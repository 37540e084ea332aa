# A refused sort locked a sound vector

**Found by** an independent, model-run test of the client library.

**How it showed.** With a shard lost, `sort()` was refused, the program crashed, and the vector never opened again.

**Cause.** If the undo record's shard is lost, a first block passes for an armed copy. Blocks were saved before that
shard was checked, and their erasure waited for a flush.

**Fix.** The record's shard is checked before each block. A sort that has saved its record also saves the erasure of its
first blocks.

**Test.** `LostMoves.ARefusedSortLeavesTheVectorFitToOpen` and
`ASortThatHasReturnedLeavesNoBlockThatPassesForAnArmedCopy`.

**Cost.** One more round trip in each sort. A crash in mid-sort, followed by the loss of the record's shard, still locks
the vector: nothing can then tell whether elements had moved.

**Tried and failed.** Nothing.
