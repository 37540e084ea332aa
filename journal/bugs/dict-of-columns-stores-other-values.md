# A dict of columns stores other values

**Found by** an independent, model-run test of the Python package.

**How it showed.** `df.to_dict()` stored 0, 1, 2. An object column lost its times of day after a first date, and `datetime64[10s]` lost its multiple.

**Cause.** A column that was a mapping was listed by its keys. Anything with `__array__` skipped the package's checks.

**Fix.** Every column goes through `as_column`. It refuses mappings, sets, multiples of a unit and mixed types, and treats object arrays as lists. See [Python's values](../python-values.md).

**Test.** `ColumnTest` and `EveryTypeTest`.

**Cost.** Lists that mix types, such as `str` and `bytes`, are refused.
