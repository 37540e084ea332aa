# CSV skips rows of nulls

**Found by** an independent, model-run test of the library's calls.

**How it showed.** An SQL export writes a row of nulls as only delimiters, or as a blank line if there is one column.
Those rows vanished.

**Cause.** The parser skipped every such line, since spreadsheets pad files with them.

**Fix.** They are rows of nulls if a row with a value follows, in any later block. Those at the end are left out. A note
gives the line in both cases, and `keep_empty_rows` keeps all or none.

**Test.** `CsvDoubtTest.EmptyRowsAreNullsUnlessTheyEndTheFile` and `ARunOfEmptyRowsKeepsItsPlaceAcrossBlocks`.

**Cost.** A spreadsheet's empty separating rows are now rows. An export that ends in rows of nulls still needs the
option.

**Tried and failed.** Nothing.
