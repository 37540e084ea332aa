# Csv format drops fraction of leap second

**Found by** an independent, model-run test of the client library.

**How it showed.** With a format, 23:59:60.5 loads as the next midnight, and its fraction is dropped. With no format it
is refused.

**Cause**, with lines as in 0.3.0: absl::ParseTime (src/containers/frame/csv/time_format.cpp:48) normalises second 60,
and clears the fraction.

**Fix.** None yet.

**Test.** `tests/known_bugs/csv-format-drops-fraction-of-leap-second`, which is expected to fail.
