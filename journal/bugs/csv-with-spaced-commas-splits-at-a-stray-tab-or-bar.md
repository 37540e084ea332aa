# CSV with spaced commas splits at a stray tab or bar

**Found by** an independent, model-run test of the fixes to CSV. No release had it.

**How it showed.** `id, name, age, lat|lon`, or `t, x, y, z` with a tab at its end, loaded as two columns with no note.

**Cause.** For the sake of `Price, EUR;Weight, kg`, one other delimiter cancelled every comma before a space.

**Fix.** One at the line's end cancels nothing. Otherwise the delimiter is the one that gives more of the first 100 rows
the header's number of cells. A tie leaves a note, and goes to the comma unless each could be a decimal mark.

**Test.** `CsvDoubtTest.AStrayTabOrBarDoesNotOutvoteSpacedCommas` and `TwoDelimitersThatFitAreRefused`.

**Cost.** `Last, First;City, State` is split at its commas if every row has as many, as in 0.5.0, but with a note.

**Tried and failed.** Nothing.

**Since 0.6.0.** By [the rule for doubts](../csv-doubts.md), two delimiters that fit are an error.
