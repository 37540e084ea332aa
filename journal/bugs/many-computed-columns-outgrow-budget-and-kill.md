# Many computed columns outgrow budget and kill

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** `collect()` of 1,000 computed columns takes 240 MB with a budget of 32 MiB.

**Cause,** from reading. A stored part of 4,096 rows widens to 32 MB on each thread. Only computed text makes a scan split its parts or use fewer threads (src/containers/frame/row_scan.cpp:27-35; src/containers/frame/job.cpp:82-94).

**Fix.** None yet. One to try: Count computed cells too.

**Test.** `tests/known_bugs/many-computed-columns-outgrow-budget-and-kill`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
