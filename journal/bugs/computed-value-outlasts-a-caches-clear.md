# A computed value outlasts a cache's clear

**Found by** a guess of an independent, model-run test of the containers, which a pause point confirmed. It was not seen in a real program.

**How it showed.** A `get_or_compute` began during another thread's `clear()`, and its function still read the old entries. Its result was stored after the clear had returned.

**Cause.** The clear superseded the running computations, and only then cut off the entries. One that began in between escaped both.

**Fix.** No computation begins between those two steps.

**Test.** `CacheTest.ClearingDropsAValueThatWasComputedFromWhatItDrops`. An older test relied on a computation to reach the cut-off's hold on tickets,
so `CacheLimitsTest.ClearDropsNoOverwriteThatFollowsALargePutThatItKeeps` now does that too, with a put.

**Cost.** None.

**Tried and failed.** Nothing else was tried.
