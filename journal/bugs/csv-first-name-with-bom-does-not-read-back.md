# Csv first name with bom does not read back

**Found by** an independent, model-run test of the client library.

**How it showed.** A first column name starts with U+FEFF, as one does when another tool has read a spreadsheet's file.
The frame's own CSV then cannot be loaded into a frame with the same schema.

**Cause**, with lines as in 0.3.0: needs_quotes (src/frame/csv/writer.cpp:30) leaves the name bare, and
text_input.cpp:75 strips the mark.

**Fix.** The writer quotes any text that starts with U+FEFF, which covers the first cell of a file with no header too. A
header that names the frame's columns exactly is also no longer searched for formula guards, which mixed up the names
`=a` and `'=a`.

**Test.** `CsvRoundTripTest.AByteOrderMarkThatStartsTheTextIsKept` and `RandomFramesReadBackTheSame`.

**Cost.** None.

**Tried and failed.** Nothing.
