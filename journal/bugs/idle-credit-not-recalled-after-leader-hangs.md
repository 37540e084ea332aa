# Idle credit was not recalled after the leader hung

**Found by** an independent, model-run test of earlier leads.

**How it showed**: After a standby took over from a hung leader, a heap got `PoolFull` with 71% of the space
used.

**Cause**: Idle owners stayed with the hung leader, so the new one had no link to send the recall on.

**Fix**: [The same heartbeat](remove-deletes-live-heap-after-leader-hangs.md).

**Test**: `IdleOwner.LeavesALeaderThatHangs` shows that the new leader has the link.

**Cost**: None beyond the heartbeat.

**Tried and failed**: Nothing.
