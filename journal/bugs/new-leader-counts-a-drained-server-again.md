# New leader counts a drained server again

**Found by** an independent, model-run test of the pool's fixes.

**How it showed.** With drained servers still listed, a rack dies with the leader. The new leader subtracts their room again, and allocations throw `PoolFull`.

**Cause,** from reading: Allowances::leavers_ starts empty in each term, while the limit comes from the roll (src/coordinator/space.cpp:337-346).

**Fix.** None yet. One to try: In a term's first revision, only list the leavers.

**Test.** `tests/known_bugs/new-leader-counts-a-drained-server-again`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
