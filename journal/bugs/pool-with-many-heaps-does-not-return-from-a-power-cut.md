# Pool with many heaps does not return from a power cut

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** Three healthy servers with 5,000 empty heaps restart. No heap opens after 2 minutes, nor after 3 in the longest run. 1,000 heaps took 17 s, and 3,000 a minute. All nodes shared five cores.

**Cause.** Each tick of the leader took longer than the interval of its walks, and between ticks it read only 64 KiB from each link. Each server also reviewed all its 213,000 copies in every turn, had no time for the answers, and so took the other holders for silent.

**Fix.** The leader's walks [rest after a long tick](closed-heaps-hold-up-a-failover.md), and it reads all that a link has in each turn. A server compares 2,048 copies at a time, and lists its doubts after each full pass.

**Test.** `Hazard.ACrowdOfRestartedCopiesPassesInSlices`.

**Cost.** With 5,000 heaps on four shared cores, a heap opened 45 s after the servers had joined. Heartbeats still list every unchecked copy, so the leader is slow to answer until then.

**Tried and failed.** The changes to the leader alone were not enough.
