# A refused update frees a swapped field

**Found by** an independent, model-run test of [an earlier fix](refused-update-frees-the-job-and-its-retry-stores-none.md).

**How it showed.** An update swaps a local field into its value, and throws `PoolFull`. The object is freed, and the retry stores null.

**Cause.** The swap assigned to the field, which was then forgotten as a source.

**Fix.** A swap notes both fields. An object with no null source to go back to is swapped back.

**Test.** `RefusedUpdateTest.AFieldThatWasSwappedInGetsItsObjectBack`.

**Cost.** None.

**Tried and failed.** Nothing.
