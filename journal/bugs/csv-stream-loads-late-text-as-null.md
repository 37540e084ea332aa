# Csv stream loads late text as null

**Found by** an independent, model-run test of the client library.

**How it showed.** The header has quotes, and the country is empty in the first 20,000 rows. Then come US and NA
(Namibia), with no quotes. Loaded from a stream into a frame that has its schema, NA becomes null, with no error or
note.

**Cause**, with lines as in 0.3.0: src/frame/csv/reader.cpp:59 keeps the first rows' guess, kQuotedText, and
BlockParser::push (block_parser.cpp:69) never checks text against it.

**Fix.** A guess that a column quotes all its text is a doubt, since any later row can overturn it. The stream keeps its
copy, and loads as a file does.

**Test.** `CsvCellsTest.LateTextInAStreamHasASayInWhatANullWordIs`.

**Cost.** Such a stream takes room in the pool for its copy until the load ends.

**Tried and failed.** Nothing.
