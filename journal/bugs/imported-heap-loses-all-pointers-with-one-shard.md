# An imported heap lost all its pointers with one shard

**Found by** a chaos run, and an independent, model-run test of backups.

**How it showed.** After two servers died, every pointer of some imported heaps threw `UsageError`.

**Cause.** The ID that their pointers hold was one record. If its shard was lost, the heap went on with its own ID.

**Fix.** An import puts a spare copy in every shard, and an opening adds those that an older import lacks. The record of
ID blocks had the same weakness, and without it no object could be made and no ordered map could split. It has spare copies too.
New objects also take IDs in sound shards.

**Test.** `LostSettings.AnImportedHeapKeepsItsPointersAndIssuesNewIds`.

**Cost.** A heap holds 1.3 KB more in the pool, and an imported one 12 KB, besides the servers' tables for those. An owner's first ID
reads and writes nine records, in three round trips instead of two.

**Tried and failed.** Spreading the eight copies over every ninth shard. Three servers take shards in turn, so all eight lay on one pair.

A heap that 0.3.0 imported, and that loses the record before a later release has opened it, cannot be helped.
The ID is then only in stored pointers, which look just like pointers into other heaps: every heap numbers its objects from the same start.
Two heaps can thus have equal sound shards and different IDs, and a guess would read one heap's object for another's.

Such a heap went on with its own ID, so its pointers threw `UsageError`, and it gave wrong names to its roots and new objects. It now throws `DataLost`
(`LostSettings.AnImportThatHasLostEveryCopyOfItsPointersIdsSaysSo`). To tell it from a heap that was never imported, every heap has the spare
copies. The price is paid by a heap of format 3 or 4 that was never imported, and loses that shard before 0.5.0 has opened it: nobody can tell,
so it throws too. Taking complete mirrors as proof that 0.4.0 would have made the copies was rejected, since those were two unordered chores.

An independent, model-run test found that such a heap could not make a container either, not even the temporary of a query, though 0.4.0 could and no pointer
names one. Now it can (`LostSettings.AHeapWithoutItsPointersIds*`). Naming single-object roots with the heap's own ID was built too, and dropped: in an import,
a stored pointer to the root would then compare unequal to it, with no error.
