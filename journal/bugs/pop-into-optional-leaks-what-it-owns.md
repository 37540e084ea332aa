# A pop into an `optional` leaked what the value owned

**Found by** an independent, model-run test of the library.

**How it showed.** The manual's `while (std::optional<Job> next = jobs.pop_front())` leaked 100 of 100 payloads.

**Cause.** An `Owned` converted by itself, and so gave up its claims.

**Fix.** Fields have [a real move and a destructor](../fields-that-move.md), so the `optional` owns.

**Test.** `MovedFieldsTest.AnOptionalFreesWhatAPopGaveIt`.

**Cost.** That of the new field.

**Tried and failed.** The conversion was refused at first, which is no longer needed.
