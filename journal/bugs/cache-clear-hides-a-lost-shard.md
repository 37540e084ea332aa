# `Cache::clear` hides a lost shard

**Found by** an independent, model-run test of the latest fixes.

**How it showed.** A shard is lost, and a program then clears a resident cache. Neither `clear()` nor `flush()` throws, but after a restart that shard's keys throw `DataLost`. The fix in `ec277f5` caused this: before it, the flush threw.

**Cause.** From the code: `OpenCache::drop_cut_off` notes only the shards that were sound, and relies on the entries' own `drop_cut_off` to throw for the others. That does not throw if their entries are resident.

**Fix.** None. No fix has been tried.

**Test.** `tests/known_bugs/cache-clear-hides-a-lost-shard`, which is expected to fail.
