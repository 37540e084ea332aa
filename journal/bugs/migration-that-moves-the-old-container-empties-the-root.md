# A migration that moved the old container emptied the root

**Found by** an independent, model-run test of the new proxies.

**How it showed.** `fresh = std::move(old)` in `migrate_root` deleted every entry, with no error.

**Cause.** That moves a handle. The empty successor then took the name, and the old container was freed.

**Fix.** The migration throws `UsageError` unless the new handle still names the successor.

**Test.** `PassingValuesTest.AMigrationThatMovesTheOldHandleIsRefused`.

**Cost.** None.

**Tried and failed.** Nothing.
