# Loss of the leaders rack stops saving

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** Racks of 4, 2 and 2 servers, which deploying.md allows. The large one goes dark with the leader, and saving stops.

**Cause,** from reading. One domain may have exactly half of the witnesses (src/coordinator/state/witnesses.cpp:44-50), and a new leader needs more than half.

**Fix.** With three failure domains or more, each has fewer than half of the witnesses.

**Test.** `StuckPool.ANewLeaderOutlivesARackWithHalfOfTheServers`.

**Cost.** Such a pool has one witness fewer.

**Tried and failed.** Nothing.
