# Losing a rack of a nearly full pool stops saving

**Found by** a model-run test of the installed release.

**How it showed.** Twelve servers in four racks were 84% full and healthy. With one rack paused, flushes threw.

**Cause.** The repair headroom is for one server. The survivors have no room for a second copy of a whole domain's shards, and a shard with one copy saves nothing.

**Fix.** With three or more domains, the limit is the capacity less the largest domain and an eighth. It applies from the first time that the pool is within it, so an upgrade refuses nothing to a fuller pool.
The roll carries it, so a new leader knows it, and a failure does not lower it.

**Test.** `Racks*` in `tests/coordinator/rack_test.cpp`.

**Cost.** 28% of the RAM of four equal racks, and 11% of ten. The sized pool's servers grow from 6.7 to 7.5 TB.

**Tried and failed.** Two simpler rules failed on paper. A limit from the servers that are up falls by a second rack when one goes dark, so a pool at 60% would refuse every allocation throughout the outage.
Waiving the limit whenever the pool is past it needs no state, but one death in a full pool would then lift it for good.
