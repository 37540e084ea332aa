# A write guard on a second large object never came

**Found by** a model-run check of `swap` with large elements. It is in 0.3.0 too.

**How it showed.** With a budget of 8 MiB and a write guard on one object of 2 MB, a write guard on another that was
remote had not come after ten seconds.

**Cause.** The object was fetched into the reserve for read misses, which a write must leave. There was no room for a
second copy, so the writer let go and waited for room. That evicted the object, and the next fetch put it in the reserve
again.

**Fix.** A large object whose writer has twice been given room in this way is written where it lies.

**Test.** `LargeSwapTest.EndsThoughTheBudgetHasNoRoomForAThirdCopy`.

**Cost.** Such an object holds part of the reserve until it is saved.

**Tried and failed.** Nothing.
