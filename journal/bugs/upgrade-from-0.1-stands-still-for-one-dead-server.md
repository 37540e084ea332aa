# An upgrade from 0.1 stood still for one dead server

**Found by** an independent, model-run test of the operator's tools. No release had it.

**How it showed.** One server of five died while the coordinator of a 0.1 pool was restarted as this release. The pool said `WAITING`, repaired nothing and opened no heap. Pools of 0.2 and 0.3 went on.

**Cause.** Since [half-rebuilt-etcd-is-trusted](half-rebuilt-etcd-is-trusted.md), a new leader hears the holders of records that name no
witnesses. It excuses one silent holder only if the records match the roll's digest, and 0.1 wrote neither witnesses nor digests.

**Fix.** Every later release stores a ballot before any record. So records beside a claim with no ballot are those of 0.1, and the leader
stores their digest with its own ballot. It still hears every holder but one, and all of them if one shows a later roll.

**Test.** `PoolOfTheFirstRelease.*`. The script that showed it, with a real pool of 0.1, held in three runs.

**Cost.** None.

**Tried and failed.** Telling 0.1 by a roll that has a number and no digest. A pool of 0.1 has no roll in its first half second.

**Since 0.5** that release is [refused](../old-releases.md), and the code and tests for it are gone.
