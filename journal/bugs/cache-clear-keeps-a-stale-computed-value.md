# A cache's `clear` kept a value that was computed before it

**Found by** an independent, model-run test of the client library. 0.3.0 has it too.

**How it showed.** In one round of 130, a value from before the source had changed was cached after `clear()` had returned.

**Cause.** `get_or_compute` asked whether it was superseded, and took its ticket later. A `clear` takes no pin, so it could fall in between.

**Fix.** It asks again once it has its ticket, and drops the entry if so, as a pending put does.

**Test.** `CacheTest.ClearingDropsAComputedValueThatIsAboutToBeStored`.

**Cost.** None.

**Tried and failed.** Nothing.
