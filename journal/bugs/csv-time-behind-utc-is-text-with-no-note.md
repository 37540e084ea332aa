# CSV time behind UTC is text with no note

**Found by** an independent, model-run test of the fixes to CSV. No release had it.

**How it showed.** A column of times such as `2023-01-19 14:30-05:00` loaded as text, and nothing said why.

**Cause.** Such a cell [may be a range](csv-time-range-loads-as-a-zone-offset.md), and was classed as plain text.

**Fix.** A note gives the line and the format that settles it.

**Test.** `CsvDoubtTest.ATimeBehindUtcThatMayBeARangeLeavesANote`.

**Cost.** None.

**Tried and failed.** Nothing.
