# CSV time range loads as a zone offset

**Found by** an independent, model-run test of the library's calls.

**How it showed.** `2023-01-19 09:00-17:00` loaded as 02:00 on the next day.

**Cause.** An offset could have 23 hours.

**Fix.** It is from -12:00 to +14:00. That alone would leave `09:00-11:30`, so a dash straight after the minutes starts
a zone with a colon only after a `T`.

**Test.** `CsvDoubtTest.ARangeOfTimesHasNoZone`.

**Cost.** `2023-01-19 09:00-05:00` needs a format.

**Tried and failed.** Nothing.
