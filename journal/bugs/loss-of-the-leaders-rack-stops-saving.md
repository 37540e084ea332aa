# Loss of the leaders rack stops saving

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** Racks of 4, 2 and 2 servers, which deploying.md allows. The large one goes dark with the leader, and saving stops.

**Cause,** from reading. One domain may have exactly half of the witnesses (src/coordinator/witnesses.cpp:44-50), and a new leader needs more than half.

**Fix.** None yet. One to try: Give it fewer than half.

**Test.** `tests/known_bugs/loss-of-the-leaders-rack-stops-saving`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
