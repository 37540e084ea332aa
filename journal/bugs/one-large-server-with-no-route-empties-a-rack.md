# One large server with no route emptied a rack

**Found by** an independent, model-run test of the pool's fixes.

**How it showed.** One large server could not dial the other rack, all of which became `unreachable`. Both copies moved to one rack, whose loss then gave `DataLost`.

**Cause.** [An earlier fix](new-rack-with-no-route-condemns-every-server.md) weighed each server's word by its data alone.

**Fix.** It takes most of the servers and most of their data. Half will do if they are two or more, with over three quarters of it.

**Test.** `StuckPool.OneLargeServerWithNoRouteCondemnsNoRack`.

**Cost.** Newcomers with no route that outnumber the old servers are no longer called `unreachable`, as in 0.5.0. `UnroutedNewcomers.*` had six of them, and now has the three that showed that bug. `StuckPool.ACrowdOfUnroutedNewcomers*` has six, and asks only that the old servers go on.

**Tried and failed.** Nothing.
