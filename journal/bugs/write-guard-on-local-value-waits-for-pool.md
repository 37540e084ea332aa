# Write guard on local value waits for pool

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** 10 MiB in a budget of 32: the guard and a reader wait 1.9 s, and the guard throws.

**Cause,** from reading. The guard's copy for an exit may take only a quarter of the budget, and beyond that the value is sent to the pool under the object's lock (src/runtime/heap/space_undo.cpp:39-57).

**Fix.** None yet. One to try: Use the free room.

**Test.** `tests/known_bugs/write-guard-on-local-value-waits-for-pool`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
