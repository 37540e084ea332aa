# A fault test opened its heap before a server was reached

**Found by** `LostCache.AWaitingPutIsStoredBeforeALaterOneThatIsMadeAtOnce`, once. It killed two servers of three, and then waited in vain for a lost shard.

**Cause.** By reading: a server is up a moment before the leader has reached it, and gets no shards until then. A heap that opens in that moment lies on the other two. This was not forced.

**Fix.** The status's JSON says whether each server is `reached`, and a fault test starts once all are. No limit, workload or assertion changed. Nobody else has checked this change.
