# A cleared cache counts its lost entries

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** Two servers were lost, or a heap was imported from the export of such a heap. After `Cache::clear`, `size()` gave up to 29 and `empty()` was false, with no error.

**Cause.** The clear cannot reach entries in a lost shard, so they stay in the totals. Only the next flush told of that.

**Fix.** The totals throw `DataLost` until a clear has reached every entry. When the shard returns, the cache finishes its clear by itself, as before.

**Test.** `LostCache.ClearDropsAllThatIsSoundAndReportsTheRest`. It asserted that such a cache was not empty, and now wants the error.

**Cost.** Where the shards never return, the totals throw until the next opening counts again.
