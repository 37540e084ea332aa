# JSON lines load as CSV

**Found by** an independent, model-run test of 0.6.0.

**How it showed.** They loaded as rows of text, less the first.

**Cause.** Lines with the same keys have the same number of commas.

**Fix.** A first line that starts as a JSON object or array does is an error. The writer quotes a name that starts with a bracket.

**Test.** `CsvDoubtTest.JsonIsRefused`.

**Cost.** A header that starts like JSON needs `trust_header`.
