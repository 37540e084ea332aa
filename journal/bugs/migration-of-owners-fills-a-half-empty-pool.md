# Migration of owners fills a half empty pool

**Found by** an independent, model-run test of the new proxies and owners.

**How it showed.** A migration takes 72 B for each object that it carries over, and so can throw `PoolFull` in a half-empty pool.

**Cause,** from reading. CarriedClaims::mark_all (src/containers/carried_claims.cpp) stores a mark of 72 B for each carried object.

**Fix.** None yet. One to try: Keep the marks in pages of object numbers, or turn each list entry into its mark. Otherwise record the cost.

**Test.** `tests/known_bugs/migration-of-owners-fills-a-half-empty-pool`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
