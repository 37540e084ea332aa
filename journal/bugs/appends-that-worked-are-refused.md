# Appends that worked are refused

**Found by** an independent, model-run test of the Python package's fixes.

**How it showed.** Appends that 0.7.0 took raised: a dict's keys, text after an empty array of numpy's text or a `Categorical` with no value, NaN in a list of times, and Polars' `Int128`.

**Cause.** d3e67d8e refused every `Set`, ordered ones too. It lost a column's type in `tolist()`, no longer took NaN beside times for null, and gave pyarrow a type that Arrow lacks.

**Fix.** Only `set` and `frozenset` are refused. Text with no value keeps its type. NaN beside times is null, since it can mean nothing else. 128-bit integers are stored if they fit in 64 bits.

The script also wants NaN in an array of floats to become null, and there it rejects a right behaviour. That would change a value in silence, so [it is refused](../python-values.md) unless `nan_as_null=True` is given.

**Test.** `test_columns_keep_their_values` and `test_text_with_no_value_keeps_its_type` in tests/python/test_values.py.

**Cost.** None.
