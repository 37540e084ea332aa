# Stuck queries hold up another heaps queries

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** Queries on a heap whose pool is down hold up those on another heap.

**Promise.** CORE-16. "A heap whose pool is down stops neither the misses nor the saves of other heaps in its runtime"
(docs/reference/failures.md). The manual lets a query wait for earlier ones, but not for another heap's outage.
A program has two heaps in two pools. One pool is paused while two group-bys run on its heap. A group-by of the healthy heap,
which takes 0.2 s, then stands still for 15 s, which is half of its timeout. Each later one does the same while the outage lasts.
Sorts and joins that would spill stand in the same line.

**Cause,** from reading. PlaceInLine (src/frame/query/memory_line.cpp) has one line for each budget. should_wait() counts any two
earlier queries, though they wait for a pool that is down, and wait() gives up only after half of the timeout.
The control leaves out the pause. The other heap's queries still run.

**A fix to try.** Do not count a query that has heard nothing from its pool for a second, or keep a line for each heap.

**Fix.** None yet.

**Test.** `tests/known_bugs/stuck-queries-hold-up-another-heaps-queries`, which is expected to fail.
