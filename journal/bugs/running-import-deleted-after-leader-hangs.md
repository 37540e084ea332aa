# A running import was deleted after the leader hung

**Found by** an independent, model-run test of earlier leads.

**How it showed**: An import was waiting for its pipe when the leader hung. The new leader removed it as
abandoned.

**Cause**: The idle importer stayed with the hung leader, so the new one could not ask it.

**Fix**: [The same heartbeat](remove-deletes-live-heap-after-leader-hangs.md). An import whose owner is
connected to servers, but cannot be asked, also stays.

**Test**: `IdleOwner.LeavesALeaderThatHangs`, `Removal.AnImportStaysWhileItsOwnerIsConnected`.

**Cost**: An import that is stopped across a change of leader stays until its process ends.

**Tried and failed**: Nothing.
