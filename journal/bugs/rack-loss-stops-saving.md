# Losing a rack of a nearly full pool stops saving

**Found by** a model-run test of the installed release.

**How it showed.** Twelve servers in four racks were 84% full and healthy. With one rack paused, flushes threw.

**Cause.** The repair headroom is for one server. The survivors have no room for a second copy of a whole domain's shards, and a shard with one copy saves nothing.

**Fix.** Open. With three or more domains, the pool should keep room to go on without the largest. Until then, keep that room free yourself.

**Test.** `tests/known_bugs/rack-loss-stops-saving`, which is expected to fail.

**Cost.** None.

**Tried and failed.** Nothing.
