# Csv in windows 1258 loses its last letter

**Found by** an independent, model-run test of an analyst's everyday use.

**How it showed.** A file in WINDOWS-1258 (Vietnamese) or WINDOWS-1255 (Hebrew) whose last line has no line end loses
its last letter, with no error: "Ha Noi" loads as "Ha No". A last cell of one letter becomes null.

**Cause**, with lines as in 0.3.0: these converters hold a letter back in case an accent follows, and the end of the
text never flushes them with iconv(cd, nullptr, ...) (src/frame/csv/text_input.cpp:33,72).

**Fix.** The converter is flushed at the end of the text. It also goes on when its output is full, which a letter that
was held back can cause.

**Test.** `CsvTest.KeepsALastLetterThatAnAccentCouldFollow`.

**Cost.** None.

**Tried and failed.** Nothing.
