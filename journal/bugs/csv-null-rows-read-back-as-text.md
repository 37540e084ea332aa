# Csv null rows read back as text

**Found by** an independent, model-run test of an analyst's everyday use.

**How it showed.** A frame of strings has a first column "Last, First", whose values all have a comma. write_csv writes
a row of nulls as NA, and read_csv, with no options, loads that as the text "NA". There is no error and no note.

**Cause**, with lines as in 0.3.0: the writer's sign is to quote the whole first column
(src/containers/frame/csv/writer.cpp:104-115), but the reader looks for a cell that is quoted needlessly
(header.cpp:18-22,60,82, inference.cpp:72), and here every one needs its quotes.

**Fix.** None yet.

**Test.** `tests/known_bugs/csv-null-rows-read-back-as-text`, which is expected to fail.
