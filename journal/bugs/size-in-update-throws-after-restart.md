# `size()` in another map's update throws after a restart

**Found by** an independent, model-run test of the client library. 0.3.0 has it too.

**How it shows.** `stats.update(key, [&](auto& n) { n = users.size(); })` works while `users` is wholly resident or has nothing unsaved.
Otherwise it throws `UsageError`, and nothing is lost. So do `empty()`, loops, and the `clear()` of a map with owning fields. Taking the
size before the update avoids it.

**Cause.** Saving one container refuses any caller with a write guard, as a flush of the heap must.

**Fix.** These calls now always throw there, so the first test of a program shows it.

**Test.** `GuardedCountTest.IsRefusedThoughTheMapIsWhollyResident`.

**Tried and failed.** Refusing only a write guard on that container. Under any other, the caller listed the dirty keys by itself, since
the barrier's task may be waiting for its guard. That [deadlocked with a flush](size-in-element-update-deadlocks-with-flush.md) and
[outgrew a memory cap](size-in-update-lists-every-key-and-kills.md). Both are worse than the error, so it was undone.

To allow the call, a fix must save the map in bounded memory, and never wait for a lock or a round that is queued behind a flush.
