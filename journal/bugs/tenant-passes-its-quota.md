# A tenant passed its quota with no fault

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Three programs of one tenant put values of 4 MB until `PoolFull`, under a quota of 60 MiB. Seven fit, and in 4 of about
70 tries eight were stored, which take 64.9 MiB. The same load in the simulator got an eighth value in 19 seeds of 1,993.

**Cause.** Large values make the servers uneven, so shards move. When a move ended, the leader lowered the leaver's allowance for the
pool, but not that for the tenant, so the leaver sold the dropped copy's room again. The fix of
[large-value-needs-quota-for-three-copies](large-value-needs-quota-for-three-copies.md) keeps callers waiting for longer, and so may have made it likelier.

**Fix.** The tenant's allowance falls too. For 2 s, a division of the quota takes the leaver's released copies to be gone, though
its last report may still list them.

**Test.** `Spaces.AQuotaIsNotSoldAgainWhereAMoveHasEnded`. That load then kept its quota in all of those seeds.

**Cost.** Near its quota, a tenant's writes can wait up to 2 s for a leaver that is unable to erase a copy.

**Tried and failed.** Lowering the allowance alone. The next division raised it again, from a report that still had the copy.
