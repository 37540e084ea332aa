# A cache dropped entries for a put that it then refused

**Found by** an independent, model-run test of the containers.

**How it showed.** In a full pool, one large put dropped 821 entries of 1,000, its own key's among them, and threw `PoolFull`.

**Cause.** A store made room in the cache before it had the pool's credit.

**Fix.** Before it drops anything, a store checks its size, takes credit for its whole entry and, if it is large, tries
for local room. It then leaves the line's own need for room to the next store.

**Test.** `CacheLimitsTest.AStoreThatAFullPoolRefusesDropsNothing` and `CacheLimitsTest.AStoreThatIsOverTheBudgetDropsNothing`.

**Cost.** A store over 32 KiB that drops entries allocates local room twice.

**Tried and failed.** Nothing.
