# Drained server makes a racks loss fill the pool

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** With one drained server still running, a rack's loss takes the pool from 71% to 109%.

**Cause,** from reading. While any server is draining or forgotten, the limit follows all losses, failures too (src/coordinator/space.cpp:308-312).

**Fix.** None yet. One to try: Lower it only by that server.

**Test.** `tests/known_bugs/drained-server-makes-a-racks-loss-fill-the-pool`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
