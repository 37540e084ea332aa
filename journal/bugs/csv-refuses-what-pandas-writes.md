# CSV refuses what pandas writes

**Found by** an independent, model-run test of 0.6.0.

**How it showed.** A Series, a pivot by month or by two years, and quartiles were each refused as a row.

**Cause.** The only numbers that passed as names were three or more years, or 0, 1, 2.

**Fix.** An unnamed index before 0, 1, 2 passes, and so do ordered labels above cells of another sort: see [the rule for doubts](../csv-doubts.md).

**Test.** `CsvSamplesTest.TablesWithNumbersForNamesLoad`.

**Cost.** A row such as `a,1,2,3` above only fractions is taken for a header.
