# A flush reported the library's own write as lost

**Found by** a model's reading of the code.

**How it showed.** With shards lost, a flush threw `DataLost` though the program had written nothing to them. Pops, reads
of a cache, puts that dropped its entries, and temporaries were each enough.

**Cause.** Every run of records that a lost shard saved counted as a lost write.

**Fix.** Each container says which of its records are the library's own (`own_writes.hpp`): all of a temporary's and of the
heap's bookkeeping, checkpoints, a cache's line, undo copies, and the erasures of dead chunks, nodes and row groups. A run
with no other record does not count. A cache neither marks nor drops an entry that it knows to lie in a lost shard.

**Still open.** A cache entry that was marked or dropped before the owner heard of the loss is reported once. Its record is
the same as that of a put or an erasure, and neither it nor the resident entry has a bit to spare. To leave such records out
would hide the program's own.

**Test.** `OwnWritesToLostShards.*` and `LostCache.ReadingAndDroppingResidentEntriesFailsNoFlush`.
`KnownBugOfLostCache.AReadJustBeforeTheLossFailsTheNextFlush` is expected to fail.

**Cost.** One indirect call for each record that is copied out, other than a hash map's or an object's.

**Tried and failed.** A second value of the "used" mark, for an entry that was only read. The mark is one bit.
