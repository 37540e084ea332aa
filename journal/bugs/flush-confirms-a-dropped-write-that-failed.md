# A flush confirmed a dropped write that had failed

**Found by** an independent, model-run test of the library.

**How it showed.** Ten requests each dropped a put and awaited a flush, in a full pool. One flush threw `UnseenFailure`, and nine returned.

**Cause.** The first flush to end took every failure.

**Fix.** A flush throws any failure that had not been taken when it began.

**Test.** `UnseenFailureTest.EveryFlushInProgressThrowsIt`.

**Cost.** None.

**Tried and failed.** Nothing.
