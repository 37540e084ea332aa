# Repair waits for a server that gets no orders

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** Large packets to one server are dropped (wrong MTU), and another server dies or is asked to stop. A closed heap's repair or drain onto the first never ends. With the death that is two faults; with the stop, one.

**Cause,** from reading. Only a server's own report of a stalled fill counts (src/coordinator/repair.cpp:133; shard_review.cpp:79), and one with no order has no fill. Nothing notices that it lags behind the record, or that it joins anew every 6 s.

**Fix.** None yet. One to try: Count a member that has not reported its record's epoch for 4 s as stalled.

**Test.** `tests/known_bugs/repair-waits-for-a-server-that-gets-no-orders`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
