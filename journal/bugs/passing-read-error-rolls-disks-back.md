# A read error that passed rolled both disks back

**Found by** an independent, model-run test of the disks.

**How it showed.** Reads of the newest segment gave EIO on both servers of a shard, for one start. They served old values as
healthy, then and ever after.

**Cause.** A failed read gave zeros, which at the log's end look like a torn write. The segment seemed empty, and was removed.

**Fix.** A server that cannot read its log does not start, changes nothing, and says what to do. An identity file that cannot be
read is no longer called damaged, with the advice to empty the folder.

**Test.** `UnknownCopy.AnUnreadLogOrIdentityStopsTheStartAndChangesNothing`, `ReadError.*`.

**Cost.** A sector of the log that is bad for good keeps the server down until an operator replaces the disk or the file. Before,
it cost only the copies that it touched.

**Tried and failed.** Going on after the unread part was [ruled out on paper](../unknown-is-never-empty.md).
