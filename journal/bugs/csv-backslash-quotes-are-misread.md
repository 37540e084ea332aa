# Quotes after backslashes are misread

**Found by** an independent, model-run test of 0.6.0.

**How it showed.** `"the \"best\" lamp"` kept its outer quotes and its backslashes.

**Cause.** The rule for `"Weird Al" Yankovic` took the cell as it stood.

**Fix.** A misplaced quote after a backslash is an error, and `CsvQuotes::kBackslashed` reads such a file.

**Test.** `CsvDoubtTest.BackslashesBeforeQuotesNeedTheirOption`.

**Cost.** None for `"C:\dir\"`, whose quote is in its place.
