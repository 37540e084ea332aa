# Dropped writes do not precede a migration

**Found by** an independent, model-run test of the library under pressure.

**How it showed.** A thread dropped ten of a loop's inserts and migrated their map. None was made, and the next flush said so.

**Cause,** from reading. `migrate_root` did not call `DroppedWrites::await`, as a flush and a close do.

**Fix.** Both forms of it do, first.

**Test.** `MigrationGateTest.ComesAfterItsThreadsDroppedWrites`. It fails without the fix, and the script held on the fixed build.

**Cost.** None.
