# Csv word nan loads as null

**Found by** an independent, model-run test of an analyst's everyday use.

**How it showed.** An export for the Thai province of Nan has "Nan" in every row of a column. That is not a null word,
yet the column loads as float64 nulls, with no note, even with `null_words = {}`. pandas keeps the text. In a column of
numbers, "nan(abc)" becomes null likewise.

**Cause**, with lines as in 0.3.0: fast_float takes "nan" and "nan(...)" in any case
(src/frame/csv/numbers.cpp:76-79), and a NaN is stored as null.

**Fix.** The number parser refuses a NaN, so only `null_words` makes a null. `-nan` and `-NaN`, which C prints, go with
`nan` and `NaN`.

**Test.** `CsvCellsTest.OnlyANullWordIsNotANumber`.

**Cost.** A file that has `NAN` for no value needs it in `null_words`. The note or the error names the cell.

**Tried and failed.** Nothing.
