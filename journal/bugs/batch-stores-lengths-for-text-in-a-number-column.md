# Batch stores lengths for text in a number column

**Found by** an independent, model-run test of the library's calls.

**How it showed.** `push_text` on an int64 column stored the running length of the text.

**Cause.** `check_batch` did not look in `chars`.

**Fix.** It refuses text in a column that is not a string.

**Test.** `UnfitValuesTest.TextInAColumnOfNumbersIsRefused`.

**Cost.** None.

**Tried and failed.** Nothing.
