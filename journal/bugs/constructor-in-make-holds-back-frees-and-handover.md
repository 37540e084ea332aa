# A constructor in make holds back frees and a handover

**Found by** an independent, model-run test of [an earlier fix](refused-update-frees-the-job-and-its-retry-stores-none.md). No release had it.

**How it showed.** A constructor that `make` runs overwrites an owning value many times, and fills the pool. A handover meanwhile fails.

**Cause.** To note what was moved from, the library opened a write around the constructor.

**Fix.** Building has a scope of its own, which only notes moves (`ValueBuild`).

**Test.** `RefusedUpdateTest.BuildingAValueHoldsBackNoFreesOfStoredValues`.

**Cost.** None.

**Tried and failed.** Nothing.
