# A put after a cache's clear vanishes

**Found by** an independent, model-run test of the client library, which held threads up with signals.

**How it showed.** A thread saw that another's `clear()` had taken effect, and then put a key. The put returned, and `get` found nothing.

**Cause.** A third thread was applying an earlier, waiting put of that key, and had given it a ticket. The clear turned that put into an erasure.
The new put overwrote it in place, and so landed under a ticket from before the cut-off.

**Fix.** A waiting put that a clear has found takes no overwrite. The new one waits behind it.

**Test.** `CacheLimitsTest.APutAfterAClearOutlastsTheWaitingPutThatWasBeingApplied`.

**Cost.** None.

**Tried and failed.** Nothing else was tried.
