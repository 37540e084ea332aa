# CSV without header loses its first row

**Found by** an independent, model-run test of the library's calls.

**How it showed.** A file of numbers with no header lost its first row to the names. A title of two cells made the
header a row.

**Cause.** The only test was for one cell among three or more.

**Fix.** A header is refused if each typed column's name is a value of that column's kind, unless the names are years or
0, 1, 2. So is one that ends unnamed above a line of text that has values below it. `trust_header` overrides both.

**Test.** `CsvDoubtTest.AFirstLineThatMayBeARowIsRefused` and `AHeaderMayHaveNumbersForNames`.

**Cost.** A header such as `country,2019` needs the option. A file of only text shows nothing, and still needs
`column_names`.

**Tried and failed.** Nothing.
