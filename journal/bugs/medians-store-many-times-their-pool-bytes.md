# Medians store many times their pool bytes

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** A query with many medians stores several times its `pool_bytes`.

**Promise.** DF-17 (a query throws PoolFull rather than store more than pool_bytes).
One aggregate with the medians of 30 columns stores about five times its pool_bytes, and succeeds.

**Cause.** RankedGrouping::prepare (src/frame/query/ranked_aggregates.cpp) runs a group-by and a sort
for each input and keeps them all, and resolve (job.cpp) gives each a PoolAllowance of its own.
The control asks for one median.

**Fix.** None yet.

**Test.** `tests/known_bugs/medians-store-many-times-their-pool-bytes`, which is expected to fail.
