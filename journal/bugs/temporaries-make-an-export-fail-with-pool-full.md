# Temporaries make an export fail with pool full

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A program only makes and drops temporaries during an export, which fails with `PoolFull` though nothing of its instant has changed. (protocol.md does say that a dropped container is kept whole.)

**Cause.** ShardSnapshots::offer_dropped (src/server/replica/shard_snapshots.cpp:136-148) keeps any table that is dropped after the cut, even one whose every object is newer than the cut, and that no reader will ever ask for.

**Fix.** A snapshot notes each table that was empty at a write after its cut, and does not keep such a table when it is dropped.

**Test.** `SnapshotTest.KeepsNothingOfAContainerThatWasMadeLater`.

**Cost.** One pointer for each such table.

**Tried and failed.** Weighed only: listing the tables at the cut would lengthen the freeze, and scanning a dropped table would hold its shard's lock.
