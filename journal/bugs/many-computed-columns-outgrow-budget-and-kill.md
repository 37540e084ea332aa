# Many computed columns outgrow budget and kill

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** `collect()` of 1,000 computed columns takes 240 MB with a budget of 32 MiB.

**Cause.** A stored part of 4,096 rows widens to 32 MB on each thread. Only computed text makes a scan split its parts or use fewer threads.

**Fix.** `Job::computed_part_bytes` counts added columns as well as text. It decides both the threads, and whether parts are split.

**Test.** `ReservationsTest.ComputedColumnsAreMadeASliceAtATime`, which counts `operator new` at two scales, one ten times the other.

**Cost.** A query whose added columns take over an eighth of its memory for one part runs on one thread. Not measured.

**Tried and failed.** Nothing.
