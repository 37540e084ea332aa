# Disks from an earlier pool removed every heap

**Found by:** An independent, model-run test of operators' mistakes.

**How it showed:** A stopped pool got three servers with an earlier pool's disks, which came up
first. The leader removed every heap, and their names then opened empty.

**Cause:** Nothing named its pool. The strangers' roll had a higher number, so the leader took etcd
for an old one, and removed the heaps that the roll lacked.

**Fix:** A pool has [an identity](../pool-identity.md), and a join is judged before its roll is
believed. A disk of 0.5 must name a server that the pool knows.

**Test:** `TwoPoolsOfAnyHome.ServersOfTheOtherThatAreHeardFirstRemoveNoHeap`,
`TwoPoolsOfAnyHome.DisksFromBeforePoolsHadIdentitiesAreToldApart` and
`StrangersAtRandom.AnotherPoolsServersChangeNothing`.

**Cost:** A recycled disk must be emptied first.

**Tried and failed:** Nothing.
