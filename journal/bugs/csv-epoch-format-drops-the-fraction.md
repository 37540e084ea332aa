# Csv epoch format drops the fraction

**Found by** an independent, model-run test of an analyst's everyday use.

**How it showed.** With the format "%s.%f", as for a log's epoch times, 1700000000.250000 loads as 1700000000 exactly.
The format is accepted, and every fraction is dropped with no error and no note.

**Cause**, with lines as in 0.3.0: %s is among the sound fields (src/frame/csv/time_format.cpp:14), but
absl::ParseTime ignores all other fields once it has seen %s.

**Fix.** The fraction is read by a second parse, with `%Y` in the place of `%s`. A format that has `%s` beside a field
that Abseil would ignore is refused. A cell between -1 and 0 is an error, because Abseil refuses `-0`.

**Test.** `CsvCellsTest.AnEpochFormatReadsItsFraction`.

**Cost.** Two parses for each cell of such a format.

**Tried and failed.** Nothing.
