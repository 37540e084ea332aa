# The engines' filters drop rows at infinity and nulls

**Found by** an independent, model-run test of the Python package.

**How it showed.** In DuckDB a list with `'infinity'` dropped its rows, and `x <= 'nan'` kept nulls. In Polars `is_in([]).is_null()` dropped every row.

**Cause.** The package trusted each engine's translation into pyarrow's filters.

**Fix.** Polars' own predicate is read, by a list of known forms. DuckDB's lists are used only where they are exact, and its `true` for NaN gets back its test for null, or raises. See [the engines' filters](../python-filters.md).

**Test.** `DuckDbTest` and `PolarsTest`.

**Cost.** `x <= 'nan'` raises if the query reads another column of floats whose nulls are in other rows.
