# Lost shard on old servers stops every flush

**Found by** an independent, model-run test of the pool's fixes.

**How it showed.** On servers of 0.5.0, after a crash while a shard is lost, a newer program's flushes can all throw `Unavailable`. Upgrade the servers first.

**Cause,** from reading. 4194f3d8. A server of 0.5.0 gives 0 for the first owner in view, so every unsaved write is out of view. For one that is not on the first member, leave_out_writes_out_of_view (src/client/leveller.cpp:150) waits for a complete member, which a lost shard never gets. In the control the servers are new.

**Fix.** A new server now says "none" with the largest number, so zero marks an old one. With an old member, a lost shard's writes that the first member lacks count as in view, unless the record shows a gap in some server's spans.

**Test.** `OldTail.IsToldFromAWriteThatReachedOneOldServerOfALostShard`, `OldTail.IsNotSavedAgainInALostShardOnOldServers`.

**Cost.** Until the servers are upgraded, the record stands in for their word. It would mislead, as in 0.5.0, if the second member had pulled from a copy with a gap that has since left the record. With a gap on record the flush still waits.

**Tried and failed.** Nothing.
