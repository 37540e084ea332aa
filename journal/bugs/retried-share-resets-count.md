# A retried share resets the count

**Found by** an independent, model-run test of the fixes to owning fields.

**How it showed.** If an update shares a `UniqueField`, stores it elsewhere, throws and is retried, the object can be
freed while saved fields own it.

**Cause.** the retry converts the restored field again, and start_count (src/containers/shared_counts.cpp:125)
overwrites the object's count with 1, though it has owners.

**Fix.** None yet.

**Test.** `tests/known_bugs/retried-share-resets-count`, which is expected to fail.
