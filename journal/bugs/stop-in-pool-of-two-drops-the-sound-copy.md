# A stop in a pool of two dropped the only sound copy

**Found by** an independent, model-run test of the core.

**How it showed.** One server of two had corrupt values that nobody had read. After the other was restarted with SIGTERM,
those keys threw `DataLost` for good.

**Cause.** With no room for a move, the leader let a server go as soon as each shard had a complete twin. Only a move checked checksums.

**Fix.** The leader first asks the twin for a digest of each shard. A server that finds corruption in such a walk now pulls
those versions from the other holders. The leaver goes once the twin has nothing corrupt, or its count has stopped falling and is
no higher than the leaver's own.

**Test.** `CorruptCopy.IsMendedBeforeItsTwinStopsInAPoolOfTwo` and `OnBothServersHoldsNoStopUpAndCostsNoOtherKey`.

**Cost.** Such a stop waits for the twin to read all that it holds. A twin of 0.3 mends nothing, so its corruption holds the
stop up until a program has read those objects.

**Tried and failed.** Nothing.
