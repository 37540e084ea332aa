# Refused update frees the job and its retry stores none

**Found by** an independent, model-run test of the fixes to owning fields.

**How it showed.** An `update` that moves an owning field into its value and then throws `PoolFull` frees the object, and a retry stores null. Assign it without `std::move`. This worked in 0.5.0.

**Cause,** from reading: the moved field was the claim's only holder, so undo() releases it (src/containers/value_change.cpp:237).

**Fix.** None yet.

**Test.** `tests/known_bugs/refused-update-frees-the-job-and-its-retry-stores-none`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
