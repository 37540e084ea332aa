# `to_pandas` rounds IDs beside a null

**Found by** an independent, model-run test of the Python package.

**How it showed.** 1234567890123456789 came back as another number.

**Cause.** pyarrow gives integers with a null as float64.

**Fix.** Such a column is `Int64`. A time that pandas would take for NaT raises. See [Python's values](../python-values.md).

**Test.** `test_integers_beside_a_null_keep_their_digits` and `test_a_time_does_not_become_nat`.

**Cost.** Such a column is converted twice, and its missing value is `pd.NA`.
