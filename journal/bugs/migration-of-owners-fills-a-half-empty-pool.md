# Migration of owners fills a half empty pool

**Found by** an independent, model-run test of the new proxies and owners.

**How it showed.** A migration takes 72 B for each object that it carries over, and so can throw `PoolFull` in a half-empty pool.

**Cause.** CarriedClaims::mark_all (src/containers/ownership/carried_claims.cpp) stores a mark of 72 B for each carried object.

**Fix.** Each entry of the list is replaced by its mark. The marks of one migration share a number, so they can be looked up as the entries were.

**Test.** `ContainersInFullPoolTest.AMigrationOfOwnersNeedsNoRoomForAMarkBesideEachEntry`.

**Cost.** A mark takes 8 B more than an entry. Dropping the old root looks up both. Not measured.

**Tried and failed.** Nothing.
