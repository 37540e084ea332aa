# Csv stream with exceptions never loads

**Found by** an independent, model-run test of an analyst's everyday use.

**How it showed.** read_csv of a sound stream on which exceptions(failbit | badbit) is set, as is usual to catch a
failed open, always throws std::ios_base::failure ("basic_ios::clear: iostream error"), and loads nothing.

**Cause**, with lines as in 0.3.0: the last istream::read is short, which sets failbit
(src/frame/csv/csv_source.cpp:25).

**Fix.** The reader takes bytes from the stream's buffer, and turns that buffer's exceptions into `Error`. The writer
turns `ios_base::failure` into `Error` too.

**Test.** `CsvTest.AStreamsExceptionMaskChangesNothing`.

**Cost.** None.

**Tried and failed.** Nothing.
