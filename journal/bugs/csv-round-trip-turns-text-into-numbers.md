# CSV round trip turns text into numbers

**Found by** an independent, model-run test of the library's calls.

**How it showed.** The strings 1.1 and 1.10 came back as one number.

**Cause.** The writer did not quote such text, and the reader ignored quotes when it chose a type.

**Fix.** A column is text if its name has no quotes and its cells have needless ones. See [the
decision](../csv-one-column-at-a-time.md).

**Test.** `CsvRoundTripTest.RandomFramesReadBackIntoANewFrameOrNameTheirOption` and
`CsvDoubtTest.QuotesMakeTextOnlyUnderABareName`.

**Cost.** A file with a bare header over quoted numbers loads as text with a note, and needs `types`. The writer first
reads rows until each string column has shown a value: all of them, if one never does. Not measured.

**Tried and failed.** Nothing.
