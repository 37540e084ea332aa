# Upgrade recipe gives pool full below the alert

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** Four servers are 71% full, and the upgrade recipe's first drain gives `PoolFull`.

**Cause,** from reading. A drain is checked against the others' whole capacity (src/coordinator/departure.cpp:143-146), but lowers the limit to far less (space.cpp:268,286).

**Fix.** None yet. One to try: Refuse that drain unless it is forced.

**Test.** `tests/known_bugs/upgrade-recipe-gives-pool-full-below-the-alert`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
