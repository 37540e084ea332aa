# A server that had moved was ended as a copy of itself

**Found by** an independent, model-run test of the pool's latest fixes.

**How it showed.** A server restarted with its disk at a new address. Later it was silent while a leader came up on an old etcd,
or from a pause. When it was heard again, the leader ended it, saying that a copy at the old address had taken its place. No
release had it.

**Cause.** The roster keeps the first address that it learns for a silent server, and each new record took its addresses from the
roster. The check for copied disks then read the old address as a successor's.

**Fix.** A record keeps the address that it has for a silent server, unless that server is awaiting its briefing.

**Test.** `Hazard.AServerThatMovedIsNotTakenForACopyAfterEtcdHasGoneBack`.

**Cost.** None known. The status and the leader's probes still use the old address until the server is heard.

**Tried and failed.** Nothing.
