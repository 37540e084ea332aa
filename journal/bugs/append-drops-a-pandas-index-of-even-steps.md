# An append drops a pandas index of even steps

**Found by** an independent, model-run test of the Python package.

**How it showed.** The orders 7001, 7002 and 7003, read with `index_col`, were stored with no IDs.

**Cause.** pandas makes a `RangeIndex` of them, which Arrow has only as metadata.

**Fix.** The package converts a table of pandas itself, and stores each named index. An Arrow table or a Parquet file with a named index only in its metadata had the same loss, and is refused. See [Python's values](../python-values.md).

**Test.** `test_a_named_index_is_a_column` and `test_an_index_that_is_only_in_metadata_is_refused`.

**Cost.** None.
