# CSV reads codes as exponents

**Found by** a model's reading of the CSV loader.

**How it showed.** A column of codes such as `12E3` loaded as 12000, with no note.

**Cause.** Every exponent counted as proof of a number.

**Fix.** Programs write an exponent with a point or a sign, or like `1e21`. If a column has only digits and other such codes, it is text, with a note that names `types`.

**Test.** `CsvDoubtTest.CodesThatPassForExponentsAreText`.

**Cost.** A column of only whole numbers, with some written like `1E6`, needs `types`. Each number's leading digits are read once more, which was not timed.

**Tried and failed.** Nothing.
