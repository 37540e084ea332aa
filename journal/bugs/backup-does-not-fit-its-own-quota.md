# A backup does not fit the quota that its heap filled

**Found by** a model-run check of filled quotas.

**How it showed.** A heap fills a quota of 32 MiB, and is exported and removed. Its import is refused under that quota, and works under one of 40 MiB. Nothing is lost. Heaps that stopped 0.1 MiB or more short of the quota were imported.

**Cause.** An imported heap has a few more records than its original, and lies on the servers differently.

**Fix.** The last 128th of a quota, up to 1 MiB, is sold only while the tenant has an unfinished heap. For that heap, the leader also recalls and waits for remainders at least 16 times smaller than usual.

**Cost.** Other heaps get `PoolFull` that much sooner. A heap that has taken that part, under 0.4 or beside an import, may still need a larger quota, as one does whose quota was lowered.

**Test.** `Backup.OfAHeapThatFilledItsQuotaFitsThatQuota`.

**Tried and failed.**

- Only waiving, for unfinished heaps, the rule that the last 0.8% of a quota counts as none. A 26.7 MB import then fitted with 60 KB to spare, and not with 8 KB.
- Recalling every last byte for an import. One that could never fit took 10 s to fail, against 5.
