# A refused update frees what went into a shared field

**Found by** an independent, model-run test of [an earlier fix](refused-update-frees-the-job-and-its-retry-stores-none.md).

**How it showed.** An update moves a `UniquePtr` or a `SharedPtr` into a `SharedField`, and throws `PoolFull`. The object is freed, and the retry stores null.

**Cause.** Only a field can take a shared claim back, and a `SharedPtr`'s move is not noted.

**Fix.** None yet. One to try: note the move, with a function that makes the pointer again.

**Test.** `tests/known_bugs/refused-update-frees-what-went-into-a-shared-field`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
