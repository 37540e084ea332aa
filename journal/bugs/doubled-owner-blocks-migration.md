# A doubled owner blocks a migration

**Found by** an independent, model-run test of the fixes to owning fields.

**How it showed.** After a crash has left an object with two owners in one root, a `migrate_root` that carries both over
throws.

**Cause.** try_claim_for_copy (src/containers/value_change.cpp:179) accepts one copy of a unique field in a migration,
and refuses the second even if the object is in doubt.

**Fix.** None yet.

**Test.** `tests/known_bugs/doubled-owner-blocks-migration`, which is expected to fail.
