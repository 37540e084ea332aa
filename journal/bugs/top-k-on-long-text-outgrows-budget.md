# `top_k` on long text outgrew the budget

**Found by:** An independent, model-run test of the dataframes.

**How it showed:** `top_k(50000)` by a column with some values of 4,000 bytes was killed in a 64 MiB
cgroup.

**Cause:** A query planned its threads and batches for the average row group. Here most groups decode
to 36 kB and the last to 512 KiB, and with many cores each thread held several copies of one. A heap
profile showed this; on two cores the script held. Also, a sampled value became a filter's constant,
which was copied for each row, and the servers' results were cut into batches by their number of rows.

**Fix:** A query that loads text plans for groups that decode to the most that a group may. That also
cured a sort of the same frame, which threw `BudgetExceeded`. A comparison takes its constant once. A
result with text counts for the most that it could decode to, up to a whole part.

**Test:** `LongRowsTest.AmongManyShortOnesAreRankedUnderACapOf64`, which asks for 32 threads on any machine,
`QueryMemoryTest.AComparisonWithALongConstant` and
`AgentCallTest.FilteredRowsThatAreFarLongerThanTheAverageComeInSmallBatches`. Eleven other queries of the
script's frame were tried in the same cgroup, and all answered.

**Cost:** A query that gives text has smaller batches, and a thread for each 2.5 to 3.5 MiB of working
memory in place of each 1 MiB. That is still 32 threads with a budget of 512 MiB. Not timed.

**Tried and failed:** Holding the constant once, and weighing the servers' results, made the script hold
on a few cores. It was taken for fixed, and then showed in ten runs of ten on 32.
