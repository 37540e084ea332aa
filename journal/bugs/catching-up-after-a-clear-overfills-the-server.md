# Catching up after a clear overfills the server

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A map is cleared and loaded again while a server of three is stopped. On its return it fills to 100%, stays degraded, and the pool gives `PoolFull`. With five servers it was replaced after 5 s.

**Cause.** A pull goes in the order of containers, and drops come last, so the new objects came before the drop that would free the old. A full server pulls no more. Erasures in a later container did the same.

**Fix.** A copy from an earlier span pulls the saved drops first, unless its server is mostly empty. If it still runs out of room, it reads the rest of the shard for its saved tombstones, and then goes on.

**Test.** `RoomToReturn.ComesFromADropBeforeAnythingIsPulled` and `ComesFromErasuresInALaterContainer`.

**Cost.** One more round trip for each shard that catches up. One that runs out of room reads the rest twice. Not measured. Overwrites that shrink values are not looked ahead for.

**Tried and failed.** Nothing.
