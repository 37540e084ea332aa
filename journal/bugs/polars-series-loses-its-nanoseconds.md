# A series of Polars loses its nanoseconds

**Found by** an independent, model-run test of the Python package.

**How it showed.** In a dict it was cut to microseconds, and as the list of `is_in` it matched nothing.

**Cause.** It went through Python's `datetime`, item by item.

**Fix.** A column with an Arrow interface is taken through that. See [Python's values](../python-values.md).

**Test.** `test_columns_keep_their_values` and `test_a_list_of_polars_keeps_its_nanoseconds`.

**Cost.** None.
