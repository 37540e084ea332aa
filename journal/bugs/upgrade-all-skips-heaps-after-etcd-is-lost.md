# `heap list` was empty while etcd was being rebuilt

**Found by:** An independent, model-run test of the real programs.

**How it showed:** With an empty etcd and silent servers, `heap list` gave `[]` and `heap upgrade
--all` did nothing, both with status 0.

**Cause:** The list came from a catalog that had not been checked against the servers.

**Fix:** It waits for that check. So do `tenant list`, and every call that would say that a name has
no heap.

**Test:** `NewLeader.ListsNothingFromAnEtcdThatItHasNotChecked`.

**Cost:** Those commands fail while a new leader is waiting for servers.

**Tried and failed:** Nothing.
