# A quote between tabs swallows rows

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** In a tab-separated file with no quoting, one cell started with a quote and a later one ended with one. Three rows loaded as one, with no note.

**Cause.** A spreadsheet, and `write_csv`, write the same bytes for one cell with tabs and newlines in it.

**Fix.** None is possible. The load now leaves a note if the joined lines have just the tabs that separate rows would. To throw would refuse what `write_csv` writes.

**Test.** `CsvDoubtTest.QuotesRoundWhatMayBeRowsOfTabsLeaveANote`, and `KnownBugAFileIsReadAsItsCommonerTwin`.

**Cost.** The tabs of a row of several lines are counted.
