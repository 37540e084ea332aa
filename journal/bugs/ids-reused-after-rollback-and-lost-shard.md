# IDs were used again after a rollback and a lost shard

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A program of 0.3.0 opened a heap 260 times, and the shard with `id-block` was lost. A new program's
`make` then overwrote flushed objects.

**Cause.** The spare copies lead the record by 256 blocks, and 0.3.0 takes blocks without raising them.

**Fix.** A block that is taken while the record is lost starts at a random place in its upper half. 0.3.0 gets there
only by issuing two billion IDs in that very opening.

**Test.** `LostSettings.NewIdsKeepClearOfThoseOfManyOwnersOfAnEarlierRelease`.

**Cost.** None.

**Tried and failed.** Nothing.
