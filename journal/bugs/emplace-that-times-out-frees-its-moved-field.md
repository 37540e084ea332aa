# An emplace that times out frees its moved field

**Found by** an independent, model-run test of [an earlier fix](refused-update-frees-the-job-and-its-retry-stores-none.md).

**How it showed.** `emplace_back(std::move(field), shared)` throws `Unavailable` in an outage. The flushed object is freed, and the retry stores null.

**Cause.** Building the second member threw, so the first ended before anything could give its object back.

**Fix.** The first 64 claims that move while a value is built are kept until it is whole, and go back if it never is.

**Test.** `RefusedUpdateTest.AValueWhoseBuildingThrowsGivesBackItsParts`.

**Cost.** Local fields that a constructor drops may be freed only as it returns.

**Tried and failed.** Nothing.
