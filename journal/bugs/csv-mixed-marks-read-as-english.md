# Csv mixed marks read as english

**Found by** an independent, model-run test of the client library.

**How it showed.** A German file has weights of 1.200 (twelve hundred) and 2,750 (two and three quarters), beside prices
such as 3,5. They load as 1.2 and 2750, with no note.

**Cause**, with lines as in 0.3.0: src/frame/csv/inference.cpp:114 takes the first grouping that fits, which
is the comma, though the point fits too. It ignores the marks that other columns show.

**Fix.** If either mark could be the decimal one, the file's other columns decide. If they show nothing, the column is
text with a note, except between commas, where a point starts a fraction.

**Test.** `CsvCellsTest.TwoMarksThatCouldSwapRolesAreInDoubt`.

**Cost.** Such a column may need the option `decimal`.

**Tried and failed.** Nothing.

**Since 0.6.0.** By [the rule for doubts](../csv-doubts.md), such a column is an error until an option gives its marks.
