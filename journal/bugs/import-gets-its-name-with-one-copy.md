# An import gets its name with one copy

**Found by** an independent, model-run test.

**How it showed.** A server died during an import, which ended with 0 while shards had one complete copy.

**Cause.** Naming waited only for lost shards.

**Fix.** It waits until no server has the only copy of anything. One that has stopped with its disk, and is awaited, counts.

**Test.** `NewHeap.GetsItsNameOnlyOnceItIsOnTwoServers`.

**Cost.** An import or a clone waits for the repair, for up to an hour.
