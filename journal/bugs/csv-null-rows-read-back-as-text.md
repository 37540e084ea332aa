# Csv null rows read back as text

**Found by** an independent, model-run test of an analyst's everyday use.

**How it showed.** A frame of strings has a first column "Last, First", whose values all have a comma. write_csv writes
a row of nulls as NA, and read_csv, with no options, loads that as the text "NA". There is no error and no note.

**Cause**, with lines as in 0.3.0: the writer's sign is to quote the whole first column
(src/frame/csv/writer.cpp:104-115), but the reader looks for a cell that is quoted needlessly
(header.cpp:18-22,60,82, inference.cpp:72), and here every one needs its quotes.

**Fix.** `nulls.hpp` has the rule for both sides. The writer uses `NA` only if the reader's own test says that the
header shows the sign. Otherwise it writes `<NA>`, which alone in a row is a row of nulls whatever the other rows hold.
A file that 0.3.0 wrote in this way cannot be told from one about Namibia, and needs `null_words_in_strings`.

**Test.** `CsvRoundTripTest.ARowOfNullsIsWrittenAsOtherProgramsWriteIt` and `RandomFramesReadBackTheSame`.

**Cost.** Another program's row with only a bare `<NA>` loads as nulls, and 0.3.0 reads that mark as text.

**Tried and failed.** Nothing.

**Since 0.6.0.** By [the rule for doubts](../csv-doubts.md), a row of nulls is written as bare delimiters.
