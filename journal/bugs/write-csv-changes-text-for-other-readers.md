# `write_csv` changes text for other readers

**Found by** an independent, model-run test of 0.6.0.

**How it showed.** Other programs read `'+14155550123`. A check with Polars and DuckDB found two siblings: both read the `<NA>` of a
row of nulls as text, and its `""` made Polars read a column of numbers as strings.

**Cause.** The writer's marks meant something only to `read_csv`.

**Fix.** By [the rule for doubts](../csv-doubts.md), text that needs a guard is an error until `guard_formulas` is set. A row of nulls is only delimiters.

**Test.** `CsvRoundTripTest.NoApostropheIsAddedUnlessAsked` and `ARowOfNullsIsWrittenAsOtherProgramsWriteIt`.

**Cost.** Such text needs the option, and a file whose last row is all nulls needs `keep_empty_rows` to load.
