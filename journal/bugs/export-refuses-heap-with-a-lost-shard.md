# A heap with a lost shard cannot be exported

**Found by** an independent, model-run test of backups.

**How it shows.** `farheap heap export` fails with `DataLost`, though most of the heap is sound. Nothing more is lost, and no answer is wrong.

**Cause.** An export has no way to say which keys are lost.

**Fix.** The export skips the lost shards, restores the catalog from mirrors and spare copies, and [records the loss](../../docs/internals/heap-format.md#inherited-losses).
The import has another ID, so those keys fall into all of its shards. Two places enforce the record: the fetcher, for a key that the pool calls absent, and the session, for counts, agents and the end of a scan.
The layers above meet it as they meet a corrupt object.

**Test.** `LossyExport.*`, which asks the heap and its import the same 3,000 questions.

**Cost.** Such an import has format 6. It pays a second round trip for a lost key, and an erased key that lay in a lost shard reads as lost again. A clone is still refused.

**Tried and failed.** Two ways were only weighed. Leaving the shards out would turn `DataLost` into wrong answers. Importing under the original's ID would use an ID twice, and the pool relies on never doing that.
