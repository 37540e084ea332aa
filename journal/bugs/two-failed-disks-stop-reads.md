# Two failed disks stopped a shard's reads

**How it showed.** In the simulator, one server's disk filled up, and another's failed 5 s later. The test failed in 22 of 40 seeds. In the one that was traced, reads of a shard that the two shared threw `Unavailable`, though both servers ran and held it in memory.
They came back, with nothing lost, once the first disk had room.

**Cause.** A server whose disk is full looks silent, so its shards wait 10 s for its return before they are repaired. The second server then stays a member, but answers no read.
Why not was not traced. Probably its owner redials it for an unanswered write, and the welcome waits for a sync.

**Fix.** [Slow is told from silent](../slow-disks.md). The owner keeps a link on which pings are answered, and the leader leaves a shard its last member that answers reads.

**Test.** `Hazard.TwoFailedDisksStopNoRead`.
