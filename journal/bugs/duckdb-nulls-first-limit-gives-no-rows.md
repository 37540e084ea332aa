# DuckDB's `nulls first limit` gives no rows

**Found by** an independent, model-run test of the Python package.

**How it showed.** `order by id desc nulls first limit 3` gave no rows.

**Cause.** DuckDB 1.5.1 passes on the first half of its hint "null, or before the last of the top rows", and the package obeyed it.

**Fix.** A bare `is_null` from DuckDB before 1.6 is left out. See [the engines' filters](../python-filters.md).

**Test.** `DuckDbTest.test_random_queries`.

**Cost.** None.
