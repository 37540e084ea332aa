# A log's damaged end passed for a torn write

**Found by** an independent, model-run test of the disks.

**How it showed.** One disk was lost, and the last 30 blocks of the other's log were garbled. After `accept-loss`, flushed keys
were absent or old.

**Cause.** Only a later batch could show that blocks had been synced.

**Fix.** An empty file's name says how far the log has been synced, and is renamed after the census that follows a change. A log
that ends before that has a gap. Damage to only the last second's batches before a crash still looks like an old disk. The
comparison catches that, and with the twin gone `accept-loss` names the shard as taken on trust.

**Test.** `UnknownCopy.ADamagedEndOfTheLogIsNoTornWrite`, and the simulator's garbled ends.
`ArchiveTest.ARemovedHeapLeavesTheDisk` lists the folder exactly, and now expects the empty file too.

**Cost.** A rename and a sync of the folder about once a second while there are writes. No reply waits for them. Not measured.

**Tried and failed.** The other options are in [the design](../unknown-is-never-empty.md).
