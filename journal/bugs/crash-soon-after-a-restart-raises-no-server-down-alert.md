# Crash soon after a restart raises no server down alert

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** A crash within 15 minutes of a restart raises no `FarheapServerDown`.

**Promise.** Each alert fires on its condition (OPS-15). FarheapServerDown: "has stopped without being drained".
A server with a disk is restarted in good order, as in an upgrade, and rejoins. Then it crashes and stays down, as a bad
build might. The alert is not raised for 15 minutes from the restart. The leader drops a dead server that holds nothing after
ten, and it then never is. FarheapNodeUnreachable still comes after five, if the server is one of Prometheus's targets.

**Cause.** packaging/alerts.yml leaves out a server whose farheap_pool_server_draining was 1 at any time in the last 15 minutes.
A clean stop sets that (add_server, src/coordinator/io/metrics.cpp), and a server with a disk keeps its ID. By reading, so
does a drain that was cancelled.
The control leaves out the restart.

**Fix.** None yet.

**Test.** `tests/known_bugs/crash-soon-after-a-restart-raises-no-server-down-alert`, which is expected to fail.
