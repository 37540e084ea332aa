# Exists misses pending free of child

**Found by** an independent, model-run test of the client library.

**How it showed.** An erased entry owns a remote node, which owns a resident one. After the erase, exists() is true for
the resident node, and a moment later it is false, with no write in between.

**Cause**, with lines as in 0.3.0: object_exists (src/runtime/api/ptr.cpp:113) waits only if the object is remote or is
itself in the list, and not if its owner is.

**Fix.** `exists()` waits if any pending claim is on an object that has owning fields, since only the pool knows what
that owns.

**Test.** `PausedOwners.ExistsWaitsForTheFreeOfARemoteOwner`.

**Cost.** While such a free is pending, `exists()` on a resident object waits for the pool, and in an outage throws
`Unavailable`. Reads do not wait.

**Tried and failed.** Nothing.
