# One silent connection stopped the metrics

**Found by** an independent, model-run test of the wire protocol and surroundings.

**How it showed**: A connection to a node's metrics port that sent nothing stopped every scrape for 30 s.

**Cause**: One thread served the port, with the HTTP server's default timeout.

**Fix**: Eight threads serve it, and a connection has two seconds to send its request.

**Test**: `HungNode.SilentConnectionsDoNotKeepMetricsFromBeingScraped`.

**Cost**: Seven more sleeping threads in a node that serves metrics. Every eight silent connections still
delay a scrape by 2 s.

**Tried and failed**: Nothing.
