# Returned servers can never rejoin their shard

**Found by** an independent, model-run test of the coordinator's fixes. [Another fix](returned-copies-differ-after-a-failure.md) caused it.

**How it shows.** In a pool of four, a shard's two servers are paused and forgotten, and one replacement dies. Both wake. Three
servers are up, but no flush ends until a fifth joins.

**Cause.** A server with a returned copy may not join, and those copies are dropped only once both members are complete.

**Fix.** None yet. The earlier fix stays, since the bug that it ended gave wrong answers. Erasing one returned copy to make way,
once a member is complete and the other copy remains, should end this.

**Test.** `tests/known_bugs/returned-servers-can-never-rejoin`, which is expected to fail.
