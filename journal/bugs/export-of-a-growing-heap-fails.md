# Export of a growing heap fails

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A program adds keys during an export to a pipe. With no fault, and no server over 45% full, the leader moves both copies of a shard, and the export fails.

**Cause,** from reading. Widener::tick and Widener::widen (src/coordinator/widener.cpp:46, 157) never look at `heap.readers`, as balancer.cpp:194 and gatherer.cpp:54 do. Moving at most one copy of each shard would have kept the snapshot.

**Fix.** None yet. One to try: While a heap has readers, move at most one copy of each shard.

**Test.** `tests/known_bugs/export-of-a-growing-heap-fails`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
