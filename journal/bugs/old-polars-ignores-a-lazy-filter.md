# An old Polars ignores a lazy filter

**Found by** an independent, model-run test of what the code assumes of other software.

**How it showed.** With Polars 1.17, a filter with a cast kept every row.

**Cause.** That version neither gives such a filter to a source nor applies it, and the package checked no version.

**Fix.** `lazy()` refuses Polars before 1.33. DuckDB 1.1.3 turned out to give no rows for `x < 'nan'`, so DuckDB before 1.2 is refused too. See [the engines' filters](../python-filters.md).

**Test.** `test_engines_that_would_ignore_filters_are_refused`.

**Cost.** Users of those versions must upgrade.
