# A standby with a mistyped prefix stopped the pool

**Found by:** An independent, model-run test of operators' mistakes.

**How it showed:** A standby had `/farheap` for `/farheap/`. Both coordinators led, and outbid each
other with hundreds of etcd writes a second. No heap opened.

**Cause:** To the standby etcd looked lost, so it rebuilt it. A leader that was outbid only bid
again.

**Fix:** The prefix is part of [an identity](../pool-identity.md), so the standby refuses the
servers and stands aside. If the prefix is the same and the etcd is not, the later leader gives way
after three rounds.

**Test:** `TwoPools.AStandbyWithAnotherPrefixStopsNothing` and
`TwoPools.AStandbyWithAnEtcdOfItsOwnGivesWayWhileTheLeaderLives`.

**Cost:** Changing the prefix takes a copy of the keys. A coordinator with an etcd of its own causes
a few ballots each minute.

**Tried and failed:** Nothing.
