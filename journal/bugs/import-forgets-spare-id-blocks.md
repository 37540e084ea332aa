# An import could start below IDs that the heap had issued

**Found by** an independent, model-run test, as a lead from reading the code.

**How it showed.** With spare copies of `id-block` ahead of the record, as they are after its shard was lost and came
back, the imported heap started below the copies' block.

**Cause.** The import cleared the copies, whose keys suit the old heap's shards, before it read the last block.

**Fix.** It first scans them, and raises the record by the rule that an opening uses.

**Test.** `RestoredIds.AnImportStartsAboveBlocksThatOnlyTheSpareCopiesKnowOf`.

**Cost.** One scan of a small container in each import.

**Tried and failed.** Nothing.
