# DuckDB bound of NaN is refused

**Found by** an independent, model-run test of the Python package's fixes.

**How it showed.** `where k <= (select max(k) ...)` raises if the subquery gives NaN and another column of floats that the query reads has a null. 0.7.0 answered it rightly.

**Cause.** DuckDB passes on both the join's hint and a user's `x <= 'nan'` as `true`, without the column. It relies on the second to drop the rows where `x` is null.

**Fix.** None, so this is open. A scanner that printed its arguments got the same ones, the columns `k` and `v` and the filter `true`, for the subquery and for `v <= 'nan'`. One needs the row whose `v` is null, and the other must not have it. So no answer suits both, and DuckDB gave that row for the second when the scanner obeyed `true`, as 0.7.0's did. The error stays, since that wrong answer is worse. Keeping NaN out of the subquery avoids it.

**Test.** `test_known_bug_a_bound_of_nan_from_a_subquery_is_answered` in tests/python/test_random_queries.py is expected to fail.

**Cost.** None.
