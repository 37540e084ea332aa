# Append of large rows outgrows the budget

**Found by** an independent, model-run test on the way to 0.8. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** An append of rows of many MiB takes about twice the budget.

**Promise.** docs/guides/python.md (an append "stays within the budget"); a row may take 64 MiB.
Rows of 15 MB, on a budget of 64 MiB, raise the resident memory by over twice the budget.
Cause (by reading): append_stream tells `memory->expect` of slices of the usual size only, and a large
row is held several times over (imported, encoded, stored) by each of the threads that take one.
The control appends as many bytes in rows of 100 kB.

**Fix.** None yet.

**Test.** `tests/known_bugs/append-of-large-rows-outgrows-the-budget`, which is expected to fail.
