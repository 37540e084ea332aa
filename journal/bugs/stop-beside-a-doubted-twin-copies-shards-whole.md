# A stop beside a doubted twin copies shards whole

**Found by** `CatchUp.ServersThatAreAllAskedToStopNeverLeaveAShardWithoutACopy`, when another change gave it a new schedule.

**How it showed.** In a rolling restart, one server never got a shard's place back.

**Cause.** The shard's other disk had stalled for 300 ms, and the owner's complaint was still fresh when the server stepped out. A shard whose survivor is complained of is repaired at once.

**Fix.** A lone complaint no longer starts that repair.

**Test.** The same, unchanged.

**Cost.** If the owner really cannot reach the survivor, the repair starts 250 ms later.

**Tried and failed.** Putting the stop off while the complaint is fresh. The next stall came during the absence.
