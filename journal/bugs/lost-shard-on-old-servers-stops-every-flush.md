# Lost shard on old servers stops every flush

**Found by** an independent, model-run test of the pool's fixes.

**How it showed.** On servers of 0.5.0, after a crash while a shard is lost, a newer program's flushes can all throw `Unavailable`. Upgrade the servers first.

**Cause,** from reading. 4194f3d8. A server of 0.5.0 gives 0 for the first owner in view, so every unsaved write is out of view. For one that is not on the first member, leave_out_writes_out_of_view (src/client/leveller.cpp:150) waits for a complete member, which a lost shard never gets. In the control the servers are new.

**Fix.** None yet. One to try: Level as 0.5.0 did when no server has said what it has in view, or start a lost shard's stream without that write.

**Test.** `tests/known_bugs/lost-shard-on-old-servers-stops-every-flush`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
