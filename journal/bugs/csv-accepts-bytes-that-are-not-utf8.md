# Csv accepts bytes that are not utf8

**Found by** an independent, model-run test of an analyst's everyday use.

**How it showed.** Sequences beyond U+10FFFF, such as F5 80 80 80 or the five bytes F8 88 80 80 80, load and are written
with no error. Strict readers refuse the file that results, and export_arrow hands the bytes over as large_utf8.

**Cause**, with lines as in 0.3.0: the check is glibc's iconv from UTF-8 to UTF-8, which takes all 31 bits
(src/frame/csv/text_input.cpp:50-52).

**Fix.** The check uses Boost.Locale's decoder, which is strict and needs only a header.

**Test.** `CsvTest.RefusesAllThatIsNotStrictlyUtf8`.

**Cost.** None.

**Tried and failed.** Nothing.
