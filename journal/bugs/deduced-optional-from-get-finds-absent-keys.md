# An optional deduced from `get` found absent keys

**Found by** an independent, model-run test of the fixes to stored types.

**How it showed.** `if (std::optional hit = map.get(k))` was true for every key.

**Cause.** `get` had come to return a class derived from `std::optional`, so the type deduced was an optional of that class.

**Fix.** The result now deduces a plain optional of the value.

**Test.** `tests/statements/statements.txt`.

**Cost.** None.

**Tried and failed.** Nothing.
