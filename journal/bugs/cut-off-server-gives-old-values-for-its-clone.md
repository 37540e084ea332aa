# A cut-off server gave old values for its clone

**Found by** an independent, model-run closing check.

**How it showed.** A second server ran from an image of the first, with the same `advertise`. The first was cut off from the coordinators only, and the second was briefed in its place. Once the second had filled a shard, the owner read that shard from the first, and got values from before its own flush.

**Cause.** [Run IDs](cloned-server-with-the-same-advertise-loses-keys.md) were compared only on the control link. The leader's lifeline to the first passed for one to the second, which so counted as reached, and was given shards. The owner routes reads by server ID.

**Fix.** A server's `Welcome` to a node carries its run ID, in a field that nodes of 0.5 ignore. A join with a new run ID gets a new lifeline, and the server counts as reached only once that run has answered it. Until then it is given no shard.

**Test.** `CopiedSettings.ATwinDoesNotCountWhileItsAddressLeadsToTheFirst` and `LifelineTest.NorThatOfAnotherProcessWithTheSameDisk`.

**Cost.** One new connection from each coordinator after a power cut. Briefings do not wait for it.

**Not covered.** This takes a leader of 0.6, and one of the two servers of 0.6. By reading, an owner could still be misled if the address leads the coordinators to the second and the owner to the first, as behind a proxy that keeps old connections. That was not tried. It would need the owner to check a member's epoch before it reads.

**Taken out once.** With the fix, a restarting server gets no shard before it has been dialled. That changed the history of seed 73 of `Simulator.Forgets`, which then met [an older bug](forgotten-copy-is-emptied-with-nothing-to-pull.md). The fix came back with the fix for that.

**Ruled out on reading.** Holding back the briefing while the earlier lifeline is open would delay a restart after a power cut, and would not help under a new leader.
