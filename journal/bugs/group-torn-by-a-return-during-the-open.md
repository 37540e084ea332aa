# A group was torn if its lost shards returned while the heap opened

**Found by** an independent, model-run reading of the check for groups in doubt, before its release.

**How it showed.** The open succeeded, and keys in the shards that had returned lacked the group's values. A program that retries
`Heap::open` until its servers are back is the likeliest to meet this.

**Cause.** The open read the journal twice. The first reading met the loss, and gave the writes for the sound shards alone. The second, after
the return, found the journal whole, and so saw no doubt.

**Fix.** It reads again if any shard has been lost, found or given up meanwhile.

**Test.** `GroupInDoubt.IsFinishedIfItsServersReturnDuringTheOpening`.

**Cost.** None in a steady pool.

**Tried and failed.** Nothing. One reading alone would not do, since a shard could return and settle before the open asks whether it may.
