# Repair waits for a server that gets no orders

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** Large packets to one server are dropped (wrong MTU), and another server dies or is asked to stop. A closed heap's repair or drain onto the first never ends. With the death that is two faults; with the stop, one.

**Cause,** from reading. Only a server's own report of a stalled fill counts (src/coordinator/repair/repair.cpp:133; shard_review.cpp:79), and one with no order has no fill. Nothing notices that it lags behind the record, or that it joins anew every 6 s.

**Fix.** A filling member that lacks the published record, and has taken no record for 2 s, counts as stalled. And a server whose link to a coordinator has hung dials again with small TCP segments.

**Test.** `StuckPool.ARepairLeavesAServerThatGetsNoRecords`. The small segments were checked only with the firewall script that showed the bug.

**Cost.** More packets on such a link. Not measured.

**Tried and failed.** The first change alone left the shards whose only source was that server, since a source needs the record too.
