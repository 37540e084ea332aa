# Csv first name with bom does not read back

**Found by** an independent, model-run test of the client library.

**How it showed.** A first column name starts with U+FEFF, as one does when another tool has read a spreadsheet's file.
The frame's own CSV then cannot be loaded into a frame with the same schema.

**Cause**, with lines as in 0.3.0: needs_quotes (src/containers/frame/csv/writer.cpp:30) leaves the name bare, and
text_input.cpp:75 strips the mark.

**Fix.** None yet.

**Test.** `tests/known_bugs/csv-first-name-with-bom-does-not-read-back`, which is expected to fail.
