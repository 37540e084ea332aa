# CSV header of empty names loses the first row

**Found by** an independent, model-run test of the library's calls.

**How it showed.** Under a header `,`, the first row became the names.

**Cause.** Lines of only delimiters were passed over in the search for the header.

**Fix.** Such a line is an error, unless a column of values under a name shows that the next line is the header.

**Test.** `CsvDoubtTest.AFirstLineThatMayBeARowIsRefused`.

**Cost.** A sheet of only text with an empty first row needs `skip_lines`.

**Tried and failed.** Nothing.
