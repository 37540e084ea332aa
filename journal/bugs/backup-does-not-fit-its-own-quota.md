# A backup does not fit the quota that its heap filled

**Found by** a model-run check of filled quotas.

**How it showed.** A heap fills a quota of 32 MiB, and is exported and removed. Its import is refused under that quota, and works under one of 40 MiB. Nothing is lost. Heaps that stopped 0.1 MiB or more short of the quota were imported.

**Cause.** An imported heap has a few more records than its original, and lies on the servers differently.

**Fix.** None yet. [The docs](../../docs/operating/cli.md#backups) say to raise the quota.

**Test.** `tests/known_bugs/backup-does-not-fit-its-own-quota`, which is expected to fail.

**Tried.** Most of the gap is the leader's rule that the last 0.8% of a quota counts as none. Waiving that for unfinished heaps took a 26.7 MB import from
108 KB short of its quota to 1 KB short. It then fitted with 60 KB to spare, and not with 8 KB, probably because some credit stays on other servers. Closing the rest needs writes past the quota, so nothing was kept.
