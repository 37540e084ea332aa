# Csv bare null among quoted names loads as text

**Found by** an independent, model-run test of the fixes to disks, CSV and queries.

**How it showed.** A bare `NULL` among quoted strings that all have a space loads as text, with no note.

**Cause.** Quotes round a space counted as needed, as they must when a column's type is chosen, so they raised no doubt.

**Fix.** For null words, only a delimiter, a quote or a line's end needs quotes. The load throws, and names the option.

**Test.** `CsvTest.ABareNullWordIsInDoubtBesideQuotedNamesWithSpaces`.

**Cost.** A file from a program that quotes only for spaces needs the option too.

**Tried and failed.** Nothing.
