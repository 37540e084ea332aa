# Writers on disks starved a repair

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** Twelve programs overwrote flat out, on disks with syncs of 20 ms. Ninety seconds after a death, shards still had one copy.

**Cause,** from reading. A log that has outrun its checkpoints refuses writes while they catch up. It refused pulled pages too, and the owners took nearly all of the moments in between.

**Fix.** That rule holds up only owners. What a repair logs is stored too, and so allows a longer log.

**Test.** `ArchiveTest.ALogThatHasOutrunItsCheckpointsWaitsForThem`.

**Cost.** Owners on such disks save less during a repair.
