# A firewall ended a drain

**Found by:** An independent, model-run test of the operator's tools.

**How it showed:** A drained server refused connections for 2 s. The leader then moved shards back
to it.

**Cause:** The drain of an empty server ended once it was gone, and one refusal is enough for that.

**Fix:** It takes proof of its end, a forget, or its leave to stop.

**Test:** `LastingDrain.OutlastsRefusedConnections`.

**Cost:** A drained server that dies with no proof leaves a small entry in etcd, unless it is
forgotten.

**Tried and failed:** Nothing.
