# An owning update needs room for a copy

**Found by** an independent, model-run test of the [fix to an exit beside a move](exit-beside-a-task-that-moves-an-owner-loses-writes.md). No release had it.

**How it showed.** The servers were paused, and unsaved puts filled a budget of 32 MiB. An `update` of a counter in a local value of 7 MB with a `UniqueField` waited for the pool, and threw `BudgetExceeded`. With a `Ptr` it worked.

**Cause.** `update_pinned` keeps the old value of every owning type. With no room for the copy, `CoreSpace::save_old_value` waits and throws.

**Fix.** The commit waits only to give its claim to a field that has left the value, so only such an update keeps the old value. It needs a mark from the pool in any case.

**Test.** `RefusedUpdateTest.TheOldValueIsKeptOnlyIfAFieldLeavesIt`. With the servers paused, the script that showed it now makes two updates in 15 ms.

**Cost.** None. Other updates of owning values make one copy less.

**Tried and failed.** A test that paused the pool, and took the room with `reserve_local`, passed without the fix too. The one that stays counts the copies.
