# Pool short of memory keeps no room for a repair

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** A pool with flash that is full of values that cannot spill has no room to repair a death.

**Promise.** A server's loss is a pause, and the pool keeps room for its repair (CORE-17, RACK-1, RACK-2). A full pool never
fails a later save (CORE-10).
A pool with flash, at the manual's ratio of capacity to memory, is filled until PoolFull with values that cannot spill. It is
"healthy", and not "At risk". One server dies. The repair never ends, so a third of the shards keep one copy.
Values under 64 B do the same as these of 1.1 MB.
Cause (inferred): Ledger::firm_slack (src/server/replica/ledger.cpp) counts RAM at capacity / (0.9 memory), but the leader rations
credit at face value, so the pool passes its limit, here to 110% or more. And each server leaves half of its margin out of
unspillable_bytes, though its shards need that RAM elsewhere.
The control fills the pool with values of 1,000,000 B, which spill.

**A fix to try.** Have the leader ration RAM apart from footprints, with its own headroom, and measure a shard's RAM for placement.

**Fix.** None yet.

**Test.** `tests/known_bugs/pool-short-of-memory-keeps-no-room-for-a-repair`, which is expected to fail.
