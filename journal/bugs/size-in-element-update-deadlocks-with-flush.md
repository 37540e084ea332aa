# `size()` in an element's update deadlocked with a flush

**Found by** an independent, model-run test of recent fixes. No release has it.

**How it showed.** One thread ran `counts.back().update([&](auto& n) { n = users.size(); })`, a second loaded `users` and called `size()`,
and a third flushed. They hung for the timeout, and two threw `Unavailable` on a healthy pool.

**Cause.** An attempt to fix [`size()` in another map's update](size-in-update-throws-after-restart.md) let a caller with a write guard
save a map. The flush waited for the first thread's element. The second held the map's `save_all_mutex_` while its round was queued
behind the flush, and the first waited for that mutex.

**Fix.** The attempt is undone: such a call throws `UsageError`, as in 0.3.0.

**Test.** `tests/known_bugs/size-in-update-throws-after-restart` fails the run if the call is allowed again.

**Cost.** That bug is open again.

**Tried and failed.** Nothing else.
