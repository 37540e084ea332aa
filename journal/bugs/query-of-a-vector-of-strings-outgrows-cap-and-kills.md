# Query of a vector of strings outgrows cap and kills

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** A query of a vector of strings passes its memory, and a capped process is killed.

**Cause,** from reading. A vector's rows are taken to have 8 B a column, whatever they hold (src/containers/frame/remote.cpp:41). So a batch has up to 64 elements (`batch_parts` in row_scan.cpp), and each thread holds several batches outside the budget.

**Fix.** None yet. One to try: For a whole-string field, cut batches by the bytes that were read, and size threads and fetches by the longest element seen.

**Test.** `tests/known_bugs/query-of-a-vector-of-strings-outgrows-cap-and-kills`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
