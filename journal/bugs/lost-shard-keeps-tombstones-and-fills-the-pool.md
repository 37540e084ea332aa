# Lost shard keeps tombstones and fills the pool

**Found by** an independent, model-run test of replication.

**How it showed.** Two servers die together, and some shards of a heap are lost. The program goes on making and erasing
keys, with at most 2 MB live. The lost shards' new members take those writes but never forget a tombstone, so they fill
up for good, and every heap in the pool gets PoolFull.

**Cause**, with lines as in 0.3.0: src/server/replica/shard_copy.cpp:70 forgets tombstones only in a settled shard,
which a lost one never becomes.

**Fix.** None yet.

**Test.** `tests/known_bugs/lost-shard-keeps-tombstones-and-fills-the-pool`, which is expected to fail.
