# `size()` in an update listed every dirty key and killed the program

**Found by** an independent, model-run test of recent fixes. No release has it.

**How it showed.** After a load of two million small entries under a cap of 128 MiB,
`count.update([&](auto& n) { n = users.size(); })` got the program killed, with the load unsaved.

**Cause.** An attempt to fix [`size()` in another map's update](size-in-update-throws-after-restart.md) had a caller with a write guard
list all the map's dirty keys at once. The barrier then copied each. Both lists were outside the budget.

**Fix.** The attempt is undone: such a call throws `UsageError`, as in 0.3.0.

**Test.** `GuardedCountTest` fails if the call is allowed again.

**Cost.** The call is refused again.

**Tried and failed.** Nothing else.
