# A query of Polars sees a frame at two times

**Found by** an independent, model-run test of the Python package.

**How it showed.** A join of one `lazy()` with itself, beside appends, found debits with no credit.

**Cause.** Each scan took the frame's rows anew.

**Fix.** The scans that one query plans share one state of each frame. See [Python's calls](../python-calls.md). DuckDB has the same fault, and that is open.

**Test.** `test_a_query_of_polars_sees_one_state_of_a_frame`. DuckDB's is in `KnownBugTest`.

**Cost.** It needs Polars 1.33.
