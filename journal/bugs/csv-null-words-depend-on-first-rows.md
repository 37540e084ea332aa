# Whether a CSV's `nan` was null depended on the first 96 KiB

**Found by** a model-run reading of the code, and then reproduced.

**How it showed.** A column had `nan` with no quotes, and `"f"`. With few rows, `nan` was null. With 100,000 rows before the `"f"`, it was text.
Columns of numbers were not affected.

**Cause.** Only the header and the first block were searched for the needless quotes that show a writer who quotes all text.

**Fix.** Every row has a say in that too. A typed stream keeps its copy if its first rows have such a null word and no text without quotes.
If it has no copy, and only later rows have both the null word and the quotes, the load throws `InvalidArgument`.

**Test.** `CsvCellsTest.QuotedTextMakesNullWordsNullHoweverLateItComes` and `CsvCellsTest.AStreamWithNoCopyRefusesANullWordThatOnlyLaterRowsMakeNull`.

**Cost.** That error, and a second reading if the quotes come late. A string column's cells are classified until one is text without quotes, so a column
of codes that are all digits loads more slowly. That was not measured.

**Tried and failed.** Nothing. A copy of every stream whose string column starts empty or numeric would spare the error, but double what common loads need in the pool.
