# An odd first row becomes the header

**Found by** an independent, model-run test of 0.6.0.

**How it showed.** With no header, a first row with `02134` or `?` became the names.

**Cause.** One name that was unlike its column ended the check, however many others were numbers and dates.

**Fix.** Each column votes: see [the rule for doubts](../csv-doubts.md).

**Test.** `CsvDoubtTest.AFirstLineThatMayBeARowIsRefused`.

**Cost.** A header such as `id,7` needs `trust_header`.
