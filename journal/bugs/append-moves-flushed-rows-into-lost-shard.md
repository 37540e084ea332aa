# An append moved a frame's rows into a lost shard

**Found by** an independent, model-run test of the client library.

**How it showed.** With a shard lost, an append returned, and rows that had been flushed and readable threw `DataLost`.

**Cause.** An append writes the header's tail again with the new rows, as a row group, whose key is fixed.

**Fix.** Before the header changes, every new group and index page must lie in a sound shard. Sorts and appends share
the check.

**Test.** `LostMoves.AnAppendKeepsTheFramesRows`.

**Cost.** A frame whose next group would lie in a lost shard takes only appends that fit its header.

**Tried and failed.** Nothing.
