# Standby keeps the id from before pool init

**Found by** an independent, model-run test of the pool's fixes.

**How it showed.** After a `pool init` that gives the pool a new ID, a standby that kept its `state_dir` never leads, and only logs say so. Restart it with an empty one.

**Cause,** from reading. 8219bbb8. Membership::objection_to_store (src/coordinator/membership.cpp:32) holds for good, and neither the leader nor `status` hears of it. cli.md's `pool init` does not say to empty the other coordinators' `state_dir`. In the control the second coordinator's `state_dir` is lost too.

**Fix.** None yet. One to try: Have servers report a coordinator's refusal in their heartbeats, and `status` show it and count the pool as degraded.

**Test.** `tests/known_bugs/standby-keeps-the-id-from-before-pool-init`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
