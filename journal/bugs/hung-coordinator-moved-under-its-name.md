# Servers never left a coordinator that hung

**Found by** an independent, model-run test of the control plane.

**How it showed**: A coordinator was stopped, and another started under its name at a new address. No server
joined it.

**Cause**: Nothing answers a server's heartbeats, so only TCP watched the link, and the hung coordinator's
kernel still acknowledged.

**Fix**: A server sends the operator's call `ping` after a second of silence, and dials afresh after six.
Earlier coordinators refuse the call, which is an answer too. Silence is counted in heartbeats, so the
server's own pause blames nobody.

**Test**: `HungNode.ServersLeaveACoordinatorThatHangsAndKeepOneThatIsIdle`.

**Cost**: One small call a second on each quiet link. A coordinator that is paused for over 6 s has every
server join again.

**Tried and failed**: Nothing.
