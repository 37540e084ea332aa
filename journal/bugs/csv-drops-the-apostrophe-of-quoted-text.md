# CSV drops the apostrophe of quoted text

**Found by** an independent, model-run test of the fixes to CSV. No release had it.

**How it showed.** Another program's `"'--force' is unknown, try again"` lost its first apostrophe, with no note.

**Cause.** In quotes, every apostrophe before a formula's first byte counted as a guard.

**Fix.** By [the rule for doubts](../csv-doubts.md), a quoted cell that may have a guard is an error until `guard_formulas` is set.

**Test.** `CsvDoubtTest.AQuotedApostropheThatMayBeAGuardIsRefused` and
`CsvRoundTripTest.EveryShortMixOfApostrophesAndFormulasReadsBack`.

**Cost.** Such a file needs the option.

**Tried and failed.** 0.6.0 took an apostrophe for text if a later one closed it, or if the quotes had another cause, and wrote
three where a guard would look like that. But another program's `"'-5"` is the very file that `write_csv` wrote for `-5`, and
[older files kept their guards](csv-of-the-last-commit-keeps-its-guards.md).
