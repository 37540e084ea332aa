# A migration over two heaps never ended

**Found by** an independent, model-run test of the fix of
[migration-refuses-fields-of-another-heap](migration-refuses-fields-of-another-heap.md). No release had it.

**How it showed.** A migration stored copies of fields in both directions between two heaps. Its heap then took itself to be migrating
for as long as it was open, and a later guarded copy dangled after a restart.

**Cause.** The heap that had been drawn in drew the first one in again, and nothing ended that.

**Fix.** Only a heap whose own root is being migrated draws others in.

**Test.** `OtherHeapTest.AMigrationThatStoresCopiesInBothHeapsEnds`.

**Cost.** None.
