# An ordered `get` in a group threw `DataLost`

**Found by** an independent, model-run test of the client library.

**How it showed.** In a healthy pool, a plain `OrderedMap::get` in an overtaken body threw "nodes contradict each other".

**Cause.** An inner node with no old value was read as it is now, and its leaves as they were.

**Fix.** A read of such a node starts the body again.

**Test.** `OvertakenBodyTest.*` covers reads with no old value. The finder's script held in the release check.

**Cost, and what was tried.** As for [a mixed state past 4 MiB](body-sees-a-mixed-state-past-4-mib.md), with which it was fixed.
