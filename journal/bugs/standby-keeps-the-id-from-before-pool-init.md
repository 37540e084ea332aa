# Standby keeps the id from before pool init

**Found by** an independent, model-run test of the pool's fixes.

**How it showed.** After a `pool init` that gives the pool a new ID, a standby that kept its `state_dir` never leads, and only logs say so. Restart it with an empty one.

**Cause,** from reading. 8219bbb8. Membership::objection_to_store (src/coordinator/recovery/membership.cpp:32) holds for good, and neither the leader nor `status` hears of it. cli.md's `pool init` does not say to empty the other coordinators' `state_dir`. In the control the second coordinator's `state_dir` is lost too.

**Fix.** A standby goes over to the new ID once its settings, etcd and a server all agree on it, the claim shows a leader at work, and no server of the old ID is heard. A backup has no leader at work, so a restore cannot take it back.

**Test.** `TwoPools.AStandbyFromBeforeAnInitJoinsThePoolThatHasFollowedItsOwn`, `TwoPools.AStandbyStaysWithItsPoolWhileItHearsAServerOfThat`.

**Cost.** None. A coordinator that was off until the new pool's last leader had died still stands aside, and says why.

**Tried and failed.** Nothing.
