# A handover reports a loss of no write

**Found by** an independent, model-run test of handovers.

**How it showed.** With a lost shard, the new owner's first flush throws `DataLost`, though it wrote nothing.

**Cause.** The hot keys are dropped in every shard, and each drop counted as a write of the program.

**Fix.** Drops of the library's own containers and of temporaries do not count, just as their other writes do not.

**Test.** `OwnWritesToLostShards.TheHotKeysOfAHandoverFailNoFlush`.

**Cost.** None.

**Tried and failed.** Nothing.
