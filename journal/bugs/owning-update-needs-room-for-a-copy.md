# An owning update needs room for a copy

**Found by** an independent, model-run test of the [fix to an exit beside a move](exit-beside-a-task-that-moves-an-owner-loses-writes.md). No release had it.

**How it showed.** The servers were paused, and unsaved puts filled a budget of 32 MiB. An `update` of a counter in a local value of 7 MB with a `UniqueField` waited for the pool, and threw `BudgetExceeded`. With a `Ptr` it worked.

**Cause.** `update_pinned` keeps the old value of every owning type. With no room for the copy, `CoreSpace::save_old_value` waits and throws.

**Fix.** None yet. The fix that caused it stays, since the old bug lost writes. One to try: keep the old value only if there is a mark to wait for, or wait before the assignment, as a swap does.

**Test.** `tests/known_bugs/owning-update-needs-room-for-a-copy`, which is expected to fail.
