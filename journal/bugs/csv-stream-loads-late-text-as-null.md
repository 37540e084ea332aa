# Csv stream loads late text as null

**Found by** an independent, model-run test of the client library.

**How it showed.** The header has quotes, and the country is empty in the first 20,000 rows. Then come US and NA
(Namibia), with no quotes. Loaded from a stream into a frame that has its schema, NA becomes null, with no error or
note.

**Cause**, with lines as in 0.3.0: src/containers/frame/csv/reader.cpp:59 keeps the first rows' guess, kQuotedText, and
BlockParser::push (block_parser.cpp:69) never checks text against it.

**Fix.** None yet.

**Test.** `tests/known_bugs/csv-stream-loads-late-text-as-null`, which is expected to fail.
