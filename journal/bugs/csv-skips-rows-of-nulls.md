# CSV skips rows of nulls

**Found by** an independent, model-run test of the library's calls.

**How it showed.** An SQL export writes a row of nulls as only delimiters, or as a blank line if there is one column.
Those rows vanished.

**Cause.** The parser skipped every such line, since spreadsheets pad files with them.

**Fix.** They are rows of nulls. 0.6.0 still left out those at the end, with a note. By [the rule for doubts](../csv-doubts.md), an empty last row is
now an error until `keep_empty_rows` keeps all or none.

**Test.** `CsvDoubtTest.EmptyRowsAreNullsButInDoubtAtTheEnd` and `ARunOfEmptyRowsKeepsItsPlaceAcrossBlocks`.

**Cost.** A spreadsheet's empty separating rows are now rows. A padded sheet, and an export that ends in nulls,
need the option.

**Tried and failed.** Nothing.
