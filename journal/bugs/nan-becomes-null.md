# NaN becomes null

**Found by** an independent, model-run reading of the manual.

**How it showed.** Python's `append` stored NaN as null, with no word. The manual said so.

**Cause.** A frame's engine has no NaN, as pandas has none apart from its missing value. pyarrow, Polars and DuckDB tell the two apart.

**Fix.** It is refused by the column's name, unless `nan_as_null=True` is given or the rows are pandas'. See [Python's values](../python-values.md).

**Test.** `test_nan_becomes_null_only_on_request`.

**Cost.** A program that appends NaN from those libraries must pass the option.
