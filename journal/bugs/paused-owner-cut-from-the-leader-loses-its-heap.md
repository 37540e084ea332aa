# A paused owner that was cut off from the leader lost its heap

**Found by** an independent, model-run test of the core, and by reading.

**How it showed.** A program was paused, and its packets to the leader were dropped. Its kernel answered every server, but a plain open took its heap.

**Cause.** The servers were asked only if the owner had no link to the leader, and a link that is cut still looks open.

**Fix.** They are [always asked](open-after-a-refused-removal-takes-a-paused-owners-heap.md).

**Test.** `Ownerships.APausedOwnerWhoseHostOnlyTheServersHearKeepsItsHeap`.
