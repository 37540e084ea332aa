# A doubled owner blocks a migration

**Found by** an independent, model-run test of the fixes to owning fields.

**How it showed.** After a crash has left an object with two owners in one root, a `migrate_root` that carries both over
throws.

**Cause.** A migration accepted one copy of a unique field, and refused the second even if the old root had two.

**Fix.** It accepts any number of copies of an object that is in doubt, or has an extra owner, and leaves that to `Heap::collect`.

**Test.** `LentClaimsTest.AMigrationCarriesOverBothOwnersOfADoubledObject`.

**Cost.** None.
