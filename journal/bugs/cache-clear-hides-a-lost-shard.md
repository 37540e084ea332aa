# `Cache::clear` hid a lost shard

**Found by** an independent, model-run test of the latest fixes.

**How it showed.** A shard is lost, and a program then clears a resident cache. Neither `clear()` nor `flush()` throws, but after a restart that shard's keys throw `DataLost`. The fix in `ec277f5` caused this: before it, the flush threw.

**Cause.** `OpenCache::drop_cut_off` noted only the shards that were sound, and relied on the entries' own `drop_cut_off` to throw for the others. That does not throw if their entries are resident.

**Fix.** A clear counts as a write to every shard, as a `HashMap`'s drop does. So the next flush throws `DataLost`, once, if any is lost.

**Test.** `LostCache.AClearOfResidentEntriesIsReportedToo`.

**Cost.** That flush throws even if the cache had no entry in the lost shard.

**Tried and failed.** Nothing.
