# Cluster up prints a retired key

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After a rotation, `cluster up` prints a key that the pool refuses.

**Cause,** from reading. LocalCluster::tenant_key_file (src/cluster/local_cluster.cpp) works out the current key, but writes it only if no file exists. In the control no key is rotated.

**Fix.** None yet. One to try: Replace the file if the pool no longer accepts its key.

**Test.** `tests/known_bugs/cluster-up-prints-a-retired-key`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
