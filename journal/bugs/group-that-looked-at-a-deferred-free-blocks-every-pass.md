# A group that looked at a deferred free blocks every pass

**Found by** an independent, model-run test of [deferred frees](../deferred-frees.md), which brought it in.

**How it showed.** A program freed 100,000 objects, a slow group asked whether one of them exists, and a flush came. The `size()` of an unrelated large map then waited for that group, and threw `Unavailable` at the timeout. After 1,000 frees, which are not deferred, it did not wait.

**Cause,** from reading. `Barrier::release_deferred` calls `CoreSpace::try_hold_again`, whose `overwrite` waits for the group's lock on the barrier's own task. That wait is not in `wait_for_guard`, so no other round may pass.

**Fix.** The deferred frees were taken out, so no barrier gives an erasure its entry again.

**Test.** None, since the code is gone.

**Cost.** The two bugs that they had narrowed are as wide as before.
