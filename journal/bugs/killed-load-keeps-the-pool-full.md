# Killed load keeps the pool full

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** A killed load of a dataframe keeps its room in the pool.

**Cause,** from reading. Only a new `Appender` reads the reservation (src/containers/frame/appender.cpp:54). Opening the frame, an append that fits the header's tail, and `drop_rows_before` do not. The drop's sweep keeps every group beyond the end.

**Fix.** None yet. One to try: Erase the leftovers when a frame's first handle is made.

**Test.** `tests/known_bugs/killed-load-keeps-the-pool-full`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
