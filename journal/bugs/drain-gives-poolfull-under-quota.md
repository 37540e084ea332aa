# A drain gave PoolFull under the quota

**Found by** an independent, model-run test of the control plane.

**How it showed.** A tenant at 80% of its quota got `PoolFull` while a server was drained.

**Cause.** The third copy of each moving shard counted against the quota, and so did ousted copies.

**Fix.** A tenant's budget grows by what its unsettled shards take beyond two copies.

**Test.** `Drain.TakesNothingFromAQuotaWithItsThirdCopies`.

**Cost.** None.

**Tried and failed.** Nothing.
