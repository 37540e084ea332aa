# Adding a third server fills the pool

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A smaller third server takes a pool from 54% to 116%. Only the internals give that rule.

**Cause,** from reading. The headroom for three servers applies as soon as one joins (src/coordinator/space.cpp:286-292). That for a third rack waits until the pool is within it (space.cpp:313).

**Fix.** None yet. One to try: Apply it once the pool is within it, as for racks.

**Test.** `tests/known_bugs/adding-a-third-server-fills-the-pool`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
