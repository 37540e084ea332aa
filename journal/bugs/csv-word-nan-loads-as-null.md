# Csv word nan loads as null

**Found by** an independent, model-run test of an analyst's everyday use.

**How it showed.** An export for the Thai province of Nan has "Nan" in every row of a column. That is not a null word,
yet the column loads as float64 nulls, with no note, even with `null_words = {}`. pandas keeps the text. In a column of
numbers, "nan(abc)" becomes null likewise.

**Cause**, with lines as in 0.3.0: fast_float takes "nan" and "nan(...)" in any case
(src/containers/frame/csv/numbers.cpp:76-79), and a NaN is stored as null.

**Fix.** None yet.

**Test.** `tests/known_bugs/csv-word-nan-loads-as-null`, which is expected to fail.
