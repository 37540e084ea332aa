# `popitem` is not thread-safe

**Found by** an independent, model-run test of the Python package.

**How it showed.** Beside another thread, it deleted a new value and returned the old one, or raised `KeyError` on a map with hundreds of entries.

**Cause.** It was inherited, as a loop, a lookup and a deletion.

**Fix.** It takes its entry in one call, and goes on until the map is empty.

**Test.** `test_popitem_is_one_step`, which stores a new value at every line of Python that it runs.

**Cost.** None.
