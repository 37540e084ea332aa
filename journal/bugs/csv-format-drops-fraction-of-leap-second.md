# Csv format drops fraction of leap second

**Found by** an independent, model-run test of the client library.

**How it showed.** With a format, 23:59:60.5 loads as the next midnight, and its fraction is dropped. With no format it
is refused.

**Cause**, with lines as in 0.3.0: absl::ParseTime (src/frame/csv/time_format.cpp:48) normalises second 60,
and clears the fraction.

**Fix.** A second of 60 or 61 is refused, as it is with no format. Abseil does not say that it met one, so a time at the
start of a minute whose text has those digits is parsed again with 59 in their place.

**Test.** `CsvCellsTest.AFormatRefusesALeapSecond`.

**Cost.** A file with `23:59:60` needs that column as text.

**Tried and failed.** Nothing.
