# A saved write was lost after a single object's migration

**Found by.** An independent, model-run test of backups and stored types.

**How it showed.** A program migrated a root object, wrote to it, evicted it and was killed. The restart found
the old root and migrated it again.

**Cause.** The root's new record was an ordinary write, which waited for the next barrier. The later write to
the successor overtook it.

**Fix.** The record is queued ahead of all later writes, for containers too, and an object's migration waits
until it is saved.

**Test.** `RootTypeTest.AWriteThatIsSavedAfterAnObjectsMigrationSurvivesACrash`.

**Cost.** One round trip for each migration of an object.

**Tried and failed.** Nothing else.
