# Two imports of one export can share IDs

**Found by** a model-run reading of the fix of [restored-heap-issues-used-ids-again](restored-heap-issues-used-ids-again.md).

**How it showed.** Only by forcing the odds. A pointer that was made after one import, and kept outside the heap, can name one of n
objects of another import about n times in 2³⁸.

**Cause.** Both imports must keep the heap's ID in their pointers, and each draws its first new ID at random.

**Fix.** None can be certain. Two imports may run in pools that never meet, or after the first pool has gone with its records. They
then have the same file and nothing else in common, so any ID that one can draw, the other can too.

**Test.** `RestoredIds.KnownBugTwoImportsOfOneExportNeverTakeTheSameId`, which is expected to fail.

**Cost.** None.

**Tried and failed.** Better odds need IDs from 2⁴⁸ up, which cost [tickets](spent-ticket-comes-round-again.md) their serial numbers.
A leap that follows the clock has the same number of places to land on. A second heap ID for new objects would give 2⁶⁴, but every
reader of pointers, release 0.3 included, takes a heap to have one.
