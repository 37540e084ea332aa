# Csv epoch format drops the fraction

**Found by** an independent, model-run test of an analyst's everyday use.

**How it showed.** With the format "%s.%f", as for a log's epoch times, 1700000000.250000 loads as 1700000000 exactly.
The format is accepted, and every fraction is dropped with no error and no note.

**Cause**, with lines as in 0.3.0: %s is among the sound fields (src/containers/frame/csv/time_format.cpp:14), but
absl::ParseTime ignores all other fields once it has seen %s.

**Fix.** None yet.

**Test.** `tests/known_bugs/csv-epoch-format-drops-the-fraction`, which is expected to fail.
