# A cut-off server gave old values for its clone

**Found by** an independent, model-run closing check.

**How it showed.** A second server ran from an image of the first, with the same `advertise`. The first was cut off from the coordinators only, and the second was briefed in its place. Once the second had filled a shard, the owner read that shard from the first, and got values from before its own flush.

**Cause.** [Run IDs](cloned-server-with-the-same-advertise-loses-keys.md) were compared only on the control link. The leader's lifeline to the first passed for one to the second, which so counted as reached, and was given shards. The owner routes reads by server ID.

**Test.** `tests/known_bugs/cut-off-server-gives-old-values-for-its-clone`. The bug is open.

**Tried and failed.** Commit 7a497f35, which the next one takes out. A server's `Welcome` to a node carried its run ID, in a field that 0.5 ignores. A join with a new run ID got a new lifeline, and the server counted as reached only once that run had answered.

- The script then held, and the new `CopiedSettings` test failed without the change. Beside coordinators or servers of 0.5.0, a killed or silenced server was up again within 0.2 s of its start.
- It passed 1,000 new `--disks --absences` seeds, and the coordinator, simulator, server, fault and CLI suites but for `Simulator.Forgets`. There, seed 73 of `--forgets --absences --disks` ended with "shard 2 needed an operator, though every disk was sound".
- That history parts from the old one at 5.14 s, where a restarting server is no longer given shards before it has been dialled. At 10.77 s a forgotten member's copy of a lost shard is emptied. The other member then loses power, and nobody can vouch for it. By reading, that is `Review::readmit`, and the known issue of a copy that is emptied with no server to spare. No fix to that was tried.
- Of 1,500 new seeds of that kind, from 9200001, only 9201175 failed, both with and without the change: "it never happened that every call ends". Its cause was not traced.

The change looks right, and needs that stall fixed first. Clearing `reached` outside the state machine would only hide the change from the simulator.
By reading, it would leave one case: an address that leads the coordinators to the second process and the owner to the first, as behind a proxy that keeps old connections. That needs the owner to check a member's epoch before it reads.

**Ruled out on reading.** Holding back the briefing while the earlier lifeline is open would delay a restart after a power cut, and would not help under a new leader.
