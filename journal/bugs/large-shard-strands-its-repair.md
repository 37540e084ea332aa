# A large shard's repair never started, though room could be made

**Found by** a run of the full suite.

**How it showed.** `ServerBound.AFullPoolOfLargeObjectsLosesAServer` failed in two runs of the suite on an overloaded
machine, and once in about 250 repeats. In that repeat the pool stayed DEGRADED, with two shards of 60 MiB unrepaired.
The other two left no status, so they may have had another cause.

**Cause.** The shards' other copies lay on the only server with 60 MiB free. The other two had about 50 MiB free each,
and the balancer made only moves that even servers out.

**Fix.** When a repair is stranded and nothing is moving, the leader picks a server, and moves just enough other shards
off it.

The test then still failed twice in about 200 repeats on crowded cores. In the one with a status, two servers were within 3 KB of each other, and
passed nearly empty shards back and forth a thousand times, so something was always moving. Evening out could also undo the
clearing before the repair had used it. Now no shard moves across a gap of under 128 KiB, or a 1,024th of a small server, and nothing is evened out while room is being cleared.

**Test.** `StrandedRepair.*`. The fault test is unchanged.

**Cost.** A search each quarter of a second while a repair is stranded. A shard can still fit nowhere if no single round
of moves makes room.

**Tried and failed.** Nothing.
