# A pool with another secret served the heaps on a disk

**Found by:** An independent, model-run test of operators' mistakes.

**How it showed:** Servers were restarted with another pool's settings. That pool adopted their
heaps, and its tenant of the same name read them.

**Cause:** The leader stored any record that a server offered.

**Fix:** A disk's roll has [an identity](../pool-identity.md). Even a coordinator with an empty etcd
and no note takes only a pool of its own secret and prefix. A refused server is never briefed, so
its copies answer nobody.

**Test:** `TwoPools.AnEmptyEtcdWithNoNoteTakesOnlyAPoolOfItsSecret` and
`ForeignDisks.AStoppedPoolOfRelease05OpensWholeAndItsDisksThenNameIt`.

**Cost:** Disks cannot be opened once both the secret and etcd are lost.

**Tried and failed:** Nothing.
