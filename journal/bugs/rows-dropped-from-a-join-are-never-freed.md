# Rows dropped from a join are never freed

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** Drops from a join's result free nothing, and the pool fills.

**Cause,** from reading. The join keeps a snapshot of its result (src/containers/frame/deferred_join.cpp:96), which counts as a running query and holds back every later drop (src/containers/frame/frame_state.cpp:62).

**Fix.** None yet. One to try: Keep it only for joins that wait for it.

**Test.** `tests/known_bugs/rows-dropped-from-a-join-are-never-freed`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
