# Temporaries make an export fail with pool full

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A program only makes and drops temporaries during an export, which fails with `PoolFull` though nothing of its instant has changed. (protocol.md does say that a dropped container is kept whole.)

**Cause,** from reading. ShardSnapshots::offer_dropped (src/server/replica/shard_snapshots.cpp:136-148) keeps any table that is dropped after the cut, even one whose every object is newer than the cut, and that no reader will ever ask for.

**Fix.** None yet. One to try: Skip tables that were made after the cut.

**Test.** `tests/known_bugs/temporaries-make-an-export-fail-with-pool-full`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
