# `size()` in an element's update deadlocked with a flush

**Found by** an independent, model-run test of recent fixes. 0.3.0 has it too, in a program that catches the `UsageError` of the earlier calls.

**How it showed.** One thread ran `counts.back().update([&](auto& n) { n = users.size(); })`, a second loaded `users` and called `size()`,
and a third flushed. They hung for the timeout, and two threw `Unavailable` on a healthy pool.

**Cause.** The flush waited for the first thread's element. The second held the map's `save_all_mutex_` while its round was queued
behind the flush, and the first waited for that mutex. An attempt to fix
[`size()` in another map's update](size-in-update-throws-after-restart.md) exposed it, by letting a caller with a write guard save a map.

**Fix.** The attempt is undone, and a caller with a write guard gets its `UsageError` before it waits for the mutex. A map counts as
unsaved until its save has ended, so a saved one needs no mutex.

**Test.** `SizeUnderGuardTest.DoesNotWaitForAnotherThreadsSave`.

**Cost.** That bug is open again. The call also throws while another thread is saving the map, where 0.3.0 waits.

**Tried and failed.** Only undoing the attempt. The guard was checked after the mutex was taken, so the threads still hung.
