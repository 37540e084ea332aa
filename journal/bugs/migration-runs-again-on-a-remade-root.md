# A migration ran again on a root that had been remade

**Found by.** An independent, model-run test of backups and stored types.

**How it showed.** After `remove_root` and `root<New>()`, the next start converted 499 cents to 49,900.

**Cause.** `root()` made every root at version 0, and the old type of a migration may have any name.

**Fix.** `remove_root` remembers the version and type of a migrated root. A root of that name and type which
the same owner makes starts at that version. This also cures a remade root with two steps, which threw at
every start.

**Test.** `RootTypeTest.ARootThatIsRemadeWithItsTypeKeepsItsVersion`.

**Cost.** A layout in memory for each name of a migrated root that was removed.

**Tried and failed.** Skipping the conversion when the stored name is the new type's was rejected on paper.
The documented way to change only a meaning keeps the name and the layout, so that would skip real migrations.
