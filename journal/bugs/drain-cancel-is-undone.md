# A cancelled drain started again

**Found by** an independent, model-run test of the control plane.

**How it showed**: `server drain --cancel` succeeded, but the server was draining again within 200 ms.

**Cause**: The command that showed the progress polled with the call that starts a drain.

**Fix**: It polls with `server.show`, which only reads, and fails if the drain has been cancelled.

**Test**: `ActingOnce.ADrainThatIsCancelledStaysCancelled`.

**Cost**: None.

**Tried and failed**: Nothing.
