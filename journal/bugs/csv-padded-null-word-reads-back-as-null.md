# Csv padded null word reads back as null

**Found by** an independent, model-run test of an analyst's everyday use.

**How it showed.** A string column holds "NA" and "NA " (with a space, as from a CHAR(3) field). After write_csv and
read_csv, the second is null, with no error and no note.

**Cause**, with lines as in 0.3.0: the writer quotes a null word only if it is exact
(src/containers/frame/csv/writer.cpp:42-47), and the reader trims before it compares (cells.cpp:105). The quoted "NA"
makes the column look like one of R's.

**Fix.** None yet.

**Test.** `tests/known_bugs/csv-padded-null-word-reads-back-as-null`, which is expected to fail.
