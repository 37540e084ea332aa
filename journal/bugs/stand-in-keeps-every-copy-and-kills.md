# A stand-in kept every copy

**Found by** an independent, model-run test of the client library.

**How it showed.** `while (job->steps_left > 0) job.update(...)` on one element of 1 KB was killed at a cap of 128 MiB.

**Cause.** Since [an earlier fix](second-arrow-frees-what-the-first-gave.md), a stand-in kept each version that `->` had shown.

**Fix.** If a struct differs from the last copy only in flat fields, those are overwritten in that copy, which frees nothing.
[Other changes](stand-in-keeps-each-changed-string.md) still add a copy.

**Test.** `ElementRefTest.AnArrowKeepsOneCopyWhileOnlyFlatFieldsChange`.

**Cost.** After a change, `->` encodes the other fields of both versions to compare them. A reference from an earlier `->` then shows the new
flat fields, as it does for a flat element.

**Tried and failed.** Nothing.
