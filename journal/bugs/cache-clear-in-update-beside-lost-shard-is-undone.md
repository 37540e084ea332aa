# A restart undid a cache's clear in an update, beside a lost shard

**Found by** an independent, model-run test of the containers.

**How it showed.** With two of six servers lost, `Cache::clear` inside another container's `update` threw `UsageError`, but the cache read as
empty. The next flush succeeded, and after a restart 689 to 899 of 1,000 sampled entries were back.

**Cause.** If a part of the line is lost, the clear must save before it lists the entries again, and a caller with a write guard cannot.
By then the entries were cut off, and only `Unavailable` handed the rest of the work to the background.

**Fix.** A `UsageError` hands it over too, if the cache is still open.

**Test.** `LostCache.AClearInAnotherContainersUpdateOutlastsARestart`.

**Cost.** None.
