# A rejecting firewall hid a rolled-back etcd

**Found by** reading the code. The simulator kept the two faults apart.

**How it showed.** etcd went back and the leader restarted, while a firewall rejected the three servers of five that
knew better. An open succeeded on two stale copies.

**Cause.** A witness whose port refused connections counted as dead, and the dead are not waited for.

**Fix.** Witnesses and holders count as gone only by the proof that a lost shard needs, or by an operator's word. That
goes for a sitting leader too, which could otherwise publish a record that too few witnesses know of.

**Test.** `Rollback.ServesNoStaleCopyThoughAFirewallRejectsThoseThatKnowBetter`,
`Rollback.CouldHideARecordSoNoneIsMadeWhileMostWitnessesAreRejected`, and the simulator's seeds, which now mix both faults.

**Cost.** A coordinator has no proof for a server that died before it started, or behind a proxy. If half of the
witnesses are such, the pool stands still until they are restarted or forgotten.

**Tried and failed.** Nothing.
