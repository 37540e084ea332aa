# Nanosecond times are text with no note

**Found by** an independent, model-run test of 0.6.0.

**How it showed.** pandas's times with nine digits of fraction loaded as text, and no option made them timestamps.

**Cause.** A column whose first cell fitted no type was taken for plain text.

**Fix.** A note, or the error of a typed column, names the new option `truncate_times`. Dates with short years get a note too.

**Test.** `CsvDoubtTest.ATimeIsCutToMicrosecondsOnlyWhenAsked` and `AShortYearLeavesANote`.

**Cost.** With the option, a cell that fits no type is parsed twice.
