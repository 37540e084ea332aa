# `top_k` on long text outgrew the budget

**Found by:** An independent, model-run test of the dataframes.

**How it showed:** `top_k(50000)` by a column with some values of 4,000 bytes was killed in a 64 MiB
cgroup.

**Cause:** A sampled value became a filter's constant, which was copied for each row. And the
servers' results were cut into batches by their number of rows, though these were far longer than
the average.

**Fix:** A comparison takes its constant once. A result with text counts for the most that it could
decode to, up to a whole part.

**Test:** `QueryMemoryTest.AComparisonWithALongConstant` and
`AgentCallTest.FilteredRowsThatAreFarLongerThanTheAverageComeInSmallBatches`.

**Cost:** A filtered scan that gives text has smaller batches.

**Tried and failed:** Holding the constant once was not enough: the program was still killed, by one
batch.

**Still open:** Those changes were not enough. On a busy machine the script showed the bug in ten runs of ten, and in eight of
nine just after them. What else takes the memory is not known. `tests/known_bugs/top-k-on-long-text-outgrows-budget` is expected to fail.
