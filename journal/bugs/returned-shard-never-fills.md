# A returned shard never fills

**Found by** the simulator: `farheap-sim --forgets --absences --seed 9200186 --disks`. It has not been shown on real processes.

**How it showed.** Rarely, after forgotten servers with disks return, a shard never gets a complete copy again. Its servers then
cannot stop, and calls can wait for ever.

**Cause.** Not traced to a line. The first member has a source but never ends its fill, and the second waits for it. Seed 9201578
shows calls that never end. To try: empty a stuck first member once the others suffice.

**Fix.** None: it is open.

**Test.** `Simulator.KnownBugReturnedShardNeverFills`, which is skipped if the seed does not show it.

**Tried and failed.** No fix has been tried.
