# A pool of two trusted an unproven address

**Found by** an independent, model-run test of the pool's fixes.

**How it showed.** In a pool of two with no disks, a server whose `advertise` worked only from the leader's machine counted as a copy. Its twin was let go, and the restart that corrected the address lost everything.

**Cause.** A server reported a failed dial only while some third server answered it, and there was none.

**Fix.** It reports every peer that it has never reached, and says whether it reaches others. The leader weighs that. A server that no other has reached is `unreachable`, whoever is at fault, since nobody could pull its copies.

**Test.** `PeerDialsTest.*`, `StuckPool.AServerStaysUntilItHasReachedItsOnlyTwin` and `StuckPool.TheOnlyServerOfAnotherRackCondemnsNobodyWhileItReachesNobody`. The script that first showed it now holds.

**Cost.** Two servers that cannot reach each other make no healthy pool, and take no new heap. A twin of 0.5.0 reports nothing.

**Tried and failed.** Counting every failure alike was ruled out on reading: one newcomer in a second rack, with no route out, would have condemned the whole first rack.
