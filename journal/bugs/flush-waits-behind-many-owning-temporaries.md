# A flush waited 18 s behind many small temporaries that owned objects

**Found by** an independent, model-run test of the client library.

**How it showed.** After 25,000 evicted maps of one owning entry ended together, a flush of one key took 18 s in a
healthy pool, which is past a short timeout.

**Cause.** A flush waits until ended temporaries have given up their objects. Each cost a scan of every shard to find
them, and a second scan to empty it before the next had its turn.

**Fix.** The recycler has all of them give up their objects before it empties any. The first scan asks only the shards
in which the temporary has had an object. That flush now takes 1 s.

**Test.** `RecyclerTest.AllGiveUpTheirObjectsBeforeAnyIsEmptied` and
`TheSearchForOwnersSkipsJustTheShardsThatWereNeverUsed`.

**Cost.** A temporary hashes each new key a second time, until it has used every shard.

**Tried and failed.** Nothing.
