# A repair put both copies in one rack, and the pool said healthy

**Found by** an independent, model-run test of failure domains.

**How it showed.** Two racks were 80% full, and a server died. The status said healthy, and the other rack's loss then took 9
shards.

**Cause.** Only the twin's rack had room, and the status never looked at domains.

**Fix.** The pool is degraded, with a metric and an alert, until the copies have moved apart. They still go there, since the other
choice is one copy and no saves. So a server and then the other rack can still take them.

**Test.** `Domains.ARepairWithRoomOnlyInItsTwinsRackIsNotHealthyUntilAServerJoins`,
`Domains.APoolIsNotHealthyWhileOneOfItsTwoRacksIsDark`.

**Cost.** `farheap status` fails in states where it succeeded.

**Tried and failed.** Headroom in each of two domains was ruled out on paper. Two racks of two would lose a third of their limit,
and running pools would throw `PoolFull` once upgraded.
