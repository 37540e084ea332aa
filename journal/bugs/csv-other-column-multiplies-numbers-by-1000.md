# CSV other column multiplies numbers by 1000

**Found by** an independent, model-run test of the library's calls.

**How it showed.** Between semicolons, 48.137 loaded as 48137 because another column had `3,5`.

**Cause.** Other columns were evidence for what a mark means.

**Fix.** They no longer are. The column is text with a note, or an error if it has a type. See [the
decision](../csv-one-column-at-a-time.md).

**Test.** `CsvDoubtTest.AnotherColumnDoesNotSettleAMark` and `AddingAColumnChangesNoOther`.

**Cost.** A column whose only marked numbers are like `1,200` needs `decimal` or `thousands`.

**Tried and failed.** Nothing.
