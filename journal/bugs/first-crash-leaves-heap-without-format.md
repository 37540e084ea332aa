# First crash leaves heap without format

**Found by** an independent, model-run test of the core.

**How it showed.** A program crashes in its first root() on a new heap, while it cannot reach two servers. The ID block
is saved and the format record is not. No later owner writes that record, so the heap counts as empty for good: it
works, and exports and imports with status 0, but every pointer in the restored copy throws UsageError.

**Cause**, with lines as in 0.3.0: src/runtime/heap/catalog.cpp:155 writes the format only if there is no ID block, and
the two go out together to different shards. Line 109 then takes "no format" for "no pointers". Line 64 also skips
free_leftovers().

**Fix.** A heap with a block of IDs and no format counts as format 1, so the next open writes the record, and an import
keeps its pointers. That mends the heaps and exports that 0.3.0 left so. Beside it: an owner that raised the format
while its record was lost could lower it once the shard came back. It now writes the latest.

**Test.** `HeapFormatTest.AHeapWhoseFirstOwnerSavedNoneKeepsItsPointersInAnImport`.

**Cost.** One more read when an empty heap is opened. A copy that 0.3.0 imported from such a heap must be imported
again.

**Tried and failed.** Nothing.
