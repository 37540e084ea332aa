# Pipelines on many maps use up the budget

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** Thousands of pipelines use up a small budget.

**Promise.** CORE-27, and "give each thread a pipeline" (include/farheap/pipeline.hpp). BudgetExceeded means that guards hold
the budget, or that an object is too large. No fault.
32 threads each have a pipeline on 64 small maps, with a budget of 32 MiB, and one visit in progress. Every object is
evicted, and visits fail with BudgetExceeded ("guards pin the whole local budget"), though nothing is guarded.
Cause (from reading):
the fix for pipelines-of-many-threads-use-up-the-budget bounds only the rings between two pipelines. Each pipeline's
ring to itself, of 20 KB, is still charged with no bound (Circle::open_ring, src/runtime/pipeline/circle.cpp), even while
it is idle, and stays charged until the map's last pipeline ends. On 8 MiB, 300 pipelines are enough.
The control has 4 threads.

**A fix to try.** Start a pipeline's own ring small, or refuse the pipeline that does not fit with an error that says so.

**Fix.** None yet.

**Test.** `tests/known_bugs/pipelines-on-many-maps-use-up-the-budget`, which is expected to fail.
