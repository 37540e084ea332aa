# A timestamp format gives a field twice

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** With `%F %H:%m`, `2023-01-19 10:05` loaded as 10:00 on 19 May.

**Cause.** The last of two fields won.

**Fix.** Such a format is refused.

**Test.** `CsvTest.AFormatGivesEachFieldOnce`.

**Cost.** Text that does repeat a field, such as the month by number and by name, cannot be loaded as a time.

**Tried and failed.** Nothing.
