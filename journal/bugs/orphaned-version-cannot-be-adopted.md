# An orphaned version cannot be adopted

**Found by** an independent, model-run test.

**How it showed.** `heap adopt` refused a version's own name, and did not find `rates@1`.

**Cause.** The stored name, with its tabs, was checked as a new one.

**Fix.** Only a name from `--as` is checked so, and orphans are found by the name that is shown.

**Test.** `ForcedRecovery.KeepsAVersionWhoseDraftsNameIsUsedAgain`.

**Cost.** None.
