# A quote between tabs swallows rows

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** In a tab-separated file with no quoting, one cell started with a quote and a later one ended with one. Three rows loaded as one, with no note.

**Cause.** A spreadsheet, and `write_csv`, write the same bytes for one cell with tabs and newlines in it.

**Fix.** 0.6.0 left a note. By [the rule for doubts](../csv-doubts.md), the load now throws if each joined line has a whole row's tabs or bars, until
`quotes` says which is meant. That refuses the rare file from `write_csv` with such a cell, too.

**Test.** `CsvDoubtTest.QuotesRoundWhatMayBeRowsAreRefused`.

**Cost.** The tabs of a row of several lines are counted.
