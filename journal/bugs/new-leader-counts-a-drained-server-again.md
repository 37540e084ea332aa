# New leader counts a drained server again

**Found by** an independent, model-run test of the pool's fixes.

**How it showed.** With drained servers still listed, a rack dies with the leader. The new leader subtracts their room again, and allocations throw `PoolFull`.

**Cause:** Allowances::leavers_ starts empty in each term, while the limit comes from the roll (src/coordinator/placement/space.cpp:337-346).

**Fix.** A term's first revision only lists the servers that have left, since the inherited limit allows for them.

**Test.** `Racks.ANewLeaderDoesNotSubtractADrainedServerAgain`, which failed before.

**Cost.** If a leader dies between a drain and the roll that carries the lower limit, the next keeps the higher one. Its status then says that the pool cannot lose a domain.

**Tried and failed.** Nothing.
