# A copy that is stored as a migration begins fails it

**Found by** the program simulator, with `--migrations`, in one seed of about 2,000.

**How it showed.** Another thread stored a copy of a unique field in the old root, which is an error, and the store succeeded. The conversion then met that object twice, and threw `UsageError`. Nothing was lost.

**Cause,** from the seed's trace. The migration began to accept copies before it froze the root. Draining the gate had made that moment longer.

**Fix.** It freezes first.

**Test.** `MigrationGateTest.AcceptsNoCopyOfAUniqueFieldBeforeTheFreeze`.

**Cost.** None.
