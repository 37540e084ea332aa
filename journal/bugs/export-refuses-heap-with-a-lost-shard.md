# A heap with a lost shard cannot be exported

**Found by** an independent, model-run test of backups.

**How it shows.** `farheap heap export` fails with `DataLost`, though most of the heap is sound. Nothing more is lost, and no answer is wrong.

**Cause.** An export has no way to say which keys are lost.

**Test.** `tests/known_bugs/export-refuses-heap-with-a-lost-shard`, which is expected to fail.

## Why it stays open

Leaving the lost shards out would turn `DataLost` into wrong answers in the imported heap. An absent count means one owner, an absent
`id-block` a new heap, and an absent header an empty container. The import has another ID, so those keys fall into all of its shards, and none can be marked lost.

A fix would export the settings and roots from their mirrors, mark every object as never to be freed by its owners, and keep only the kinds of
container that can do without some keys. That was not tried.

Two more ways were weighed by reading:

| Way | Why not |
|---|---|
| The import records the original's ID and lost shards, and a key that is absent and hashes into one throws `DataLost` | It is sound, and the way to go. But scans, counts, agents and later copies need the same rule, both formats change, and 26 files take a loss to be a set of this heap's own shards. |
| Import under the original's ID, with the same shards lost | Servers hash with the ID, and the pool relies on never using one again. |
