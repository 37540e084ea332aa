# Arrow refuses float16

**Found by** an independent, model-run test of the dataframes.

**How it showed.** A float16 column (format "e") is refused.

**Cause**, with lines as in 0.3.0: src/containers/frame/arrow/import.cpp:98-126 has no case for it.

**Fix.** None yet.

**Test.** `tests/known_bugs/arrow-refuses-float16`, which is expected to fail.
