# Csv padded null word reads back as null

**Found by** an independent, model-run test of an analyst's everyday use.

**How it showed.** A string column holds "NA" and "NA " (with a space, as from a CHAR(3) field). After write_csv and
read_csv, the second is null, with no error and no note.

**Cause**, with lines as in 0.3.0: the writer quotes a null word only if it is exact
(src/frame/csv/writer.cpp:42-47), and the reader trims before it compares (cells.cpp:105). The quoted "NA"
makes the column look like one of R's.

**Fix.** The writer and the reader share `NullWords`, and both trim first. A column of only quoted spaces is text too,
where it was nulls.

**Test.** `CsvRoundTripTest.TextThatLooksLikeANullStaysText` and `RandomFramesReadBackTheSame`.

**Cost.** A few more strings are quoted.

**Tried and failed.** Nothing.
