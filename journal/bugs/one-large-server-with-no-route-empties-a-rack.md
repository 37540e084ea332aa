# One large server with no route emptied a rack

**Found by** an independent, model-run test of the pool's fixes.

**How it showed.** One large server could not dial the other rack, all of which became `unreachable`. Both copies moved to one rack, whose loss then gave `DataLost`.

**Cause.** [An earlier fix](new-rack-with-no-route-condemns-every-server.md) weighed each server's word by its data alone.

**Fix.** It takes most of the servers and most of their data. Half will do if they are two or more, with over three quarters of it.

**Test.** `StuckPool.OneLargeServerWithNoRouteCondemnsNoRack`.

**Cost.** None now. At first it let [six newcomers condemn the old servers](six-unrouted-newcomers-condemn-the-old-servers.md).

**Tried and failed.** Nothing.
