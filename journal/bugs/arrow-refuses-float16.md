# Arrow refuses float16

**Found by** an independent, model-run test of the dataframes.

**How it showed.** A float16 column (format "e") is refused.

**Cause**, with lines as in 0.3.0: src/frame/arrow/import.cpp:98-126 has no case for it.

**Fix.** The import reads the format `e`. It also skips the entries of a dictionary that no row uses, since one that a
frame cannot hold made it refuse a sound column.

**Test.** `ArrowTest.ImportsHalfFloats` and `IgnoresADictionarysUnusedEntries`.

**Cost.** None.

**Tried and failed.** Nothing.
