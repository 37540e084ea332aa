# A CSV file of an earlier commit keeps its guards

**Found by** an independent, model-run test of the [fix to quoted apostrophes](csv-drops-the-apostrophe-of-quoted-text.md).

**How it showed.** An earlier `write_csv` wrote `@bob, call me` as `"'@bob, call me"`. `read_csv` kept that apostrophe, and dropped those of the column's cells that need no quotes, with no note.

**Cause.** Since 7a65c667, `is_likely_text` takes a lone apostrophe for text if the cell needs its quotes anyway. The writer now puts three there.

**Fix.** Another program writes the same bytes for text that starts with an apostrophe. So by [the rule for doubts](../csv-doubts.md),
the load throws until `guard_formulas` is set.

**Test.** `CsvDoubtTest.AQuotedApostropheThatMayBeAGuardIsRefused`.
