# Returned servers can never rejoin their shard

**Found by** an independent, model-run test of the coordinator's fixes. [Another fix](returned-copies-differ-after-a-failure.md) caused it.

**How it showed.** In a pool of four, a shard's two servers are paused and forgotten, and one replacement dies. Both wake. Three
servers are up, but no flush ends until a fifth joins.

**Cause.** A server with a returned copy may not join, and those copies are dropped only once both members are complete.

**Fix.** When no server is spare, one with a returned copy joins empty, once the other member holds all that the copy does. If the
member that was to pull the old copies has been forgotten, another returned copy counts too. The copies that remain keep their mark.

**Test.** `ReturnedCopiesWithNoSpare.*`. `ReturnedCopiesAtRandom.*` guards the answers.

**Cost.** That server pulls the whole shard again.

**Tried and failed.** Nothing.
