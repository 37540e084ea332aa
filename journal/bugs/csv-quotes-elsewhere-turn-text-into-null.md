# CSV quotes elsewhere turn text into null

**Found by** an independent, model-run test of the library's calls.

**How it showed.** Under a quoted header, `NA` was text if another row had a country, and null if none had.

**Cause.** The quotes of other cells chose between two readings of a string column.

**Fix.** There is one reading. Where the other was chosen, the load throws and names `null_words_in_strings`.

**Test.** `CsvCellsTest.ANullWordAmongQuotedTextNeedsAnOption`.

**Cost.** A file from R with missing strings needs the option.

**Tried and failed.** Nothing.
