# Pool full of small heaps has no room to repair

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** A pool that is full of tiny heaps has no room to repair a death.

**Promise.** A full pool has room to repair its largest server (FULL-2), and after one server's loss the repair ends, so
that another's loses nothing (CORE-17, B1).
Ten servers of 256 MiB take heaps of one key each until PoolFull, which comes at about 1,900. The pool is healthy. One
server dies. The others fill to their capacity, and 1,000 to 7,000 shards stay on one copy, with 1.5 MiB left to copy.
It is not the known case of a shard that is too large: these hold a few hundred bytes.

**Cause, inferred.** Nearly all of the use is the heaps' own overhead. Ledger::overhead (src/server/replica/ledger.cpp)
leaves out what the margin and an eighth of the unused capacity absorb. The dead server's margin is gone, and the
repair uses up the unused capacity, so it needs more than the headroom (src/coordinator/placement/space.cpp) counted.
A heap also costs each new server its whole table of shards, about 150 KiB here where the manual says 50.
The control fills the pool with heaps of 20 MB. It needs 3 GB of memory and two minutes.

**A fix to try.** Count each server's whole overhead in the headroom, and a heap's fixed cost when choosing a target.

**Fix.** None yet.

**Test.** `tests/known_bugs/pool-full-of-small-heaps-has-no-room-to-repair`, which is expected to fail.
