# A cache's `clear` dropped an entry that was stored while it ran

**Found by** an independent, model-run test of the containers.

**How it showed.** Over a slow link, an entry stored 100 ms into `clear()` was gone afterwards.

**Cause.** `clear` chose its cut-off only after it had waited for the lookups of earlier puts.

**Fix.** It takes the cut-off on entry, and makes the puts that are waiting then expire.

**Test.** `CacheLimitsTest.ClearKeepsWhatIsStoredWhileItAppliesWaitingPuts`.

**Cost.** None.

**Tried and failed.** Nothing.
