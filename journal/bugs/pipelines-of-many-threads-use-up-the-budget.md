# Pipelines of many threads use up the budget

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** 64 threads with pipelines on 4 tiny maps fill 32 MiB in seconds. Visits throw `BudgetExceeded`.

**Cause.** Each pair of a map's pipelines that has ever passed a visit gets a ring of 15 KB, which is charged to the budget with no bound, and kept until the last of them ends. The keepers change as threads come and go, so a map can take 64 x 64 rings, 58 MiB.

**Fix.** A process's rings between pipelines take about an eighth of the budget at most. A pipeline that can get no ring to a keeper runs those visits itself. Each pipeline still has one ring of its own.

**Test.** `BudgetSharesTest.RingsBetweenPipelinesTakeAnEighthAtMost`.

**Cost.** Past the bound, visits are not passed to their keepers. Not measured.

**Tried and failed.** Nothing.
