# A temporary that ended in an outage was never freed

**Found by** an independent, model-run test of the client library.

**How it showed.** After an outage longer than the timeout, a flush succeeded, yet the temporary and all that it owned
were still in the pool.

**Cause.** The recycler gave a temporary up at its first `Unavailable`.

**Fix.** It tries again for as long as the heap is open, and a flush waits for the owned objects meanwhile. So does the
task that frees an earlier owner's garbage.

**Test.** `FreeingInOutage.ATemporaryIsFreedAfterwards`.

**Cost.** While the pool is out of reach and a temporary is waiting to be freed, `close()` throws `Unavailable` even if
no write is unsaved.

**Tried and failed.** Nothing.
