# Some times bytes and indexes change in silence

**Found by** an independent, model-run test of the Python package's fixes.

**How it showed.** Six appends succeeded and stored other values.

**Cause** and **Fix.**

| Given | Cause | Now |
|---|---|---|
| A `Timestamp` or `Timedelta` of pandas outside Python's range | pyarrow reads its base class, which holds a dummy | Stored from its own count, or refused if that passes 64 bits |
| `datetime64[D]` past 32 bits | pyarrow cuts it | Refused. A frame's times do not reach so far. |
| A Series of dtype `S` with a NUL | pyarrow ends the value there | Stored whole |
| An index of integers whose column has them rounded to floats | pandas compares them as floats, so the index was left out | Kept |
| A string as an array of no dimensions | It became a row for each letter | Refused |

**Test.** `ColumnTest` and `test_an_index_that_its_column_has_rounded_is_kept` in tests/python/test_values.py.

**Cost.** One more pass over an array of days, and over a list of times. It was not measured.
