# Catching up after a clear overfills the server

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A map is cleared and loaded again while a server of three is stopped. On its return it fills to 100%, stays degraded, and the pool gives `PoolFull`. With five servers it was replaced after 5 s.

**Cause,** from reading. A pull goes in the order of containers, and drops are in container 1 << 63 (src/protocol/container_drop.hpp:19), so the new objects come before the drop that would free the old. All shards fill by turns (src/server/replica/ fill_board.cpp:76), so none ends, and a full server pulls no more (src/server/replica/filler.cpp:160).

**Fix.** None yet. One to try: Pull drops first.

**Test.** `tests/known_bugs/catching-up-after-a-clear-overfills-the-server`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
