# Pipelines of many threads use up the budget

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** 64 threads with pipelines on 4 tiny maps fill 32 MiB in seconds. Visits throw `BudgetExceeded`.

**Cause,** from reading. Each pair of a map's pipelines that has ever passed a visit gets a ring of 15 KB, which is charged to the budget with no bound, and kept until the last of them ends (src/runtime/pipeline/circle.cpp:50-54, 66-74). The keepers change as threads come and go (src/runtime/partitions/roster.cpp:111), so a map can take 64 x 64 rings, 58 MiB.

**Fix.** None yet. One to try: Bound rings to a share of the budget. Past it, run visits at home.

**Test.** `tests/known_bugs/pipelines-of-many-threads-use-up-the-budget`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
