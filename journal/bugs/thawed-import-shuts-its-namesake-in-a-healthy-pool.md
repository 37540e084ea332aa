# A thawed import shuts its namesake in a healthy pool

**Found by** an independent, model-run test of [the changes to recovery](../one-history.md).

**How it showed.** A recovery froze an import under its unfinished name, and a program then took the name that it had been given. When its servers returned, neither heap opened, and the pool said that it was healthy.

**Cause.** `recover_record` took a frozen heap's later record whatever its name.

**Fix.** If that name is now another heap's, which is not frozen, the one that returns is an orphan.

**Test.** `ForcedRecovery.AnImportWhoseNameHasBeenGivenAwayReturnsAsAnOrphan`.

**Cost.** It takes `heap adopt --as`.
