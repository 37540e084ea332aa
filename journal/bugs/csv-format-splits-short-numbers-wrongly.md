# CSV format splits short numbers wrongly

**Found by** an independent, model-run test of the library's calls.

**How it showed.** With `%d%m%y`, 10123 loaded as 10 December 2003.

**Cause.** Abseil takes one or two digits for a field, from the left.

**Fix.** `DigitRuns` requires every digit of fields that touch, and two for `%y`. Also, a column read with `%Y-%d-%m` no
longer takes other cells as ISO dates.

**Test.** `CsvDoubtTest.AFormatNeitherSplitsAShortNumberNorMixesOrders`.

**Cost.** One more pass over each formatted cell. Not measured.

**Tried and failed.** Nothing.
