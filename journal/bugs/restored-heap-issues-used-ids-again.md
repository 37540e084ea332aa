# A restored heap issued IDs that its original had used

**Found by** an independent, model-run test of backups.

**How it showed.** A pointer that was made after an export, and kept in another heap, read another object after the restore.

**Cause.** The import copied the last block of IDs, so both lives of the heap took the same next block.

**Fix.** An import skips 2,048 to 4,095 blocks, and each of its owners starts at a random place in the upper half of a block. The
original reaches those only in an opening that comes over 2,000 after the export and issues over two billion IDs. Two imports of one
export share no record, so chance keeps them apart: while both are young, a stale pointer meets one of n new objects with odds of about n in 2⁴².

**Test.** `RestoredIds.APointerThatTheOriginalMadeLaterNamesNoObject`.

**Since then.** [The leap was made smaller](often-restored-heap-frees-live-objects.md), and then replaced by [a heap ID for each import](../pointer-ids.md).

**Cost.** Each import uses up to a sixteenth of the blocks that are left below 2⁴⁸.

**Tried and failed.** A leap through all 64 bits would give far better odds, but IDs from 2⁴⁸ up leave an owning field's ticket no room for its serial number.
