# Promised filters do not reach the servers

**Found by** an independent, model-run test of the Python package.

**How it showed.** A list of 300 integers in Polars, and either engine's comparison of a duration, fetched all 32 MB of a frame. The answers were right.

**Cause.** The engines leave these out of pyarrow's form of the filter.

**Fix.** Polars' own predicate is read, and both of its queries fetch 0.1 MB. **DuckDB's part is open.** It calls the scanner with no filter at all for a duration, as a scanner that printed its arguments showed, so nothing can be pushed. See [the engines' filters](../python-filters.md).

**Test.** `PushdownTest.test_polars`.

**Cost.** None.
