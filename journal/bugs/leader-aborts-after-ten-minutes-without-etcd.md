# The leader ends after ten minutes without etcd

**Found by** an independent, model-run test of the pool.

**How it showed.** A server was being drained onto a new one. etcd went down, and the new server died. Ten minutes later the leader ended with `map::at`. Nothing was lost.

**Cause.** The roster dropped a server that had been silent for ten minutes once the leader's drafts gave it no copy. The published record still named it, and
several places look up every server that a record names.

**Fix.** The roster drops no server while a change to the catalog is unpublished. That covers every such lookup, so none of them needs a check.

**Test.** `Drain.OutlastsALongStallOfTheStoreInWhichItsTargetDies`, which throws without the fix.

**Cost.** A server that has left can stay in the status a little longer.
