# A migration keeps half of a vector write that threw

**Found by** an independent, model-run test of the library under pressure.

**How it showed.** A `write` of more than the budget, in a loop that polled late, threw `UsageError`, and the new root kept its first part.

**Cause,** from reading. Such a write is a rearrangement of a part, so the cause is that of [a migration beside a sort](migration-beside-a-sort-loses-elements.md).

**Fix.** [The migration drains the heap's own gate](../a-migration-uses-the-gate.md). The write now returns, and the new root has all of it.

**Test.** `MigrationGateTest.WaitsForARearrangement`. It fails without the fix, and the script held on the fixed build.

**Cost.** See that entry.
