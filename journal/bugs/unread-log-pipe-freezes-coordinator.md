# A full log pipe froze the coordinators

**Found by** an independent, model-run test of the wire protocol and surroundings.

**How it showed**: With the reader of their logs stalled, the leader and the standby both blocked on the line
that said that a server had died. Nothing was repaired, and SIGTERM did not end them.

**Cause**: Nodes wrote their logs from the threads that do the work.

**Fix**: Servers and coordinators log through spdlog's queue, which drops its oldest line when full. A node
that stops gives the last lines two seconds.

**Test**: `HungNode.NodesServeAndStopWhileNobodyReadsTheirLogs`.

**Cost**: A thread and 2 MB in each node. A reader that falls 4,096 lines behind misses lines, and so may one
whose node is killed just after logging.

**Tried and failed**: Nothing.
