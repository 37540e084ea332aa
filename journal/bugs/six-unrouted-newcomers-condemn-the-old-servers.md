# Six newcomers with no route condemned the old servers

**Found by** restoring `UnroutedNewcomers.*`, which had been cut from six newcomers to three when [another fix](one-large-server-with-no-route-empties-a-rack.md) made it fail.

**How it showed.** In the leader's model, six empty servers join a rack of three, and neither group can dial the other. The old servers were called `unreachable`, and all 64 shards stayed degraded.
Beside three racks, a silent server's shards went to newcomers that could never fill them. It was not run on real processes.

**Cause.** A server was condemned only if most of the others had failed to dial it. The newcomers reach each other, so they outvoted the three that held all of the data.

**Fix.** Two or more servers also decide it if they hold over three quarters of the pool's data. Servers of one rack never do while another rack has the second copies.

**Test.** `UnroutedNewcomers.*`, with three and with six. Both cases of six fail without the fix. `StuckPool.TwoLargeServersWithNoRouteCondemnNoRackThatHasACopyOfEverything` guards the other side.

**Cost.** None.

**Tried and failed.** Nothing. Weighing only the servers of other racks was ruled out on reading, since two large servers could then condemn a whole rack.
