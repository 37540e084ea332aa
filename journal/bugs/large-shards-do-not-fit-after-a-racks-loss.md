# Large shards do not fit after a racks loss

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** The room for large shards allows for a server's loss, and not for a rack's.

**Cause,** from reading. Large shards are packed, on paper, without the largest server and not the largest domain (src/coordinator/packing.cpp:123-125), and `At risk` compares only totals (status.cpp:125).

**Fix.** None yet. One to try: Pack them without the largest domain.

**Test.** `tests/known_bugs/large-shards-do-not-fit-after-a-racks-loss`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
