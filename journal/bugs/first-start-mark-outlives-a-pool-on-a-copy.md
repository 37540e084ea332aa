# First start mark outlives a pool on a copy

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A pool has run on a copy of its secret and has lost etcd. A coordinator on the original file starts a new pool with no `pool init`, and names open as empty heaps.

**Cause,** from reading. A copy leaves no trace on the original, so every input is that of a new pool. In the control the leader reads the copy.

**Fix.** None yet.

**Test.** `tests/known_bugs/first-start-mark-outlives-a-pool-on-a-copy`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
