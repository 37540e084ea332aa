# A cache's `clear` kept one put and dropped a later one

**Found by** the [program simulator](../program-simulator.md), in one seed of about 10,000.

**How it showed.** No fault is needed. A thread made two puts while another was in `clear()`. The first was there afterwards, and the second was not.

**Cause.** `clear` first marked the puts that await their lookups, and then cut off the stored entries. A put that joined the waiting ones
in between was kept, and one that was stored at once was dropped.

**Fix.** Both steps are under the lock that a waiting put takes.

**Test.** `CacheLimitsTest.ClearDropsNoPutThatFollowsOneThatItKeeps`.

**Cost.** None.

**Tried and failed.** Nothing.
