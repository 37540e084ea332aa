# A flush reported the library's own write as lost

**Found by** a model's reading of the code.

**How it showed.** With shards lost, a flush threw `DataLost` though the program had written nothing to them. Pops, reads
of a cache, puts that dropped its entries, and temporaries were each enough.

**Cause.** Every run of records that a lost shard saved counted as a lost write.

**Fix.** Each container says which of its records are the library's own (`own_writes.hpp`): all of a temporary's and of the
heap's bookkeeping, checkpoints, a cache's line, undo copies, and the erasures of dead chunks, nodes and row groups. A run
with no other record does not count. A cache neither marks nor drops an entry that it knows to lie in a lost shard.

A cache's marks and drops have the same records as its puts and erasures. So all of its records count as the library's, and its calls note
which shards the program has written to (`written_shards.hpp`). A barrier that ends with one of those lost reports it.

**Test.** `OwnWritesToLostShards.*`, `LostCache.Read*Flush` and `*LostCacheWrite.*`.

**Cost.** One indirect call for each record that is copied out, other than a hash map's or an object's. A cache's put hashes its key once more.

**Tried and failed.** A second value of the "used" mark, for an entry that was only read. The mark is one bit.
