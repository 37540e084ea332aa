# A cache's failed `clear` left entries that only `size` saw

**Found by** an independent, model-run test of the containers.

**How it showed.** In a short outage, 50 puts were accepted and `clear` threw `Unavailable`. Afterwards, and after a
restart too, `size()` was 50 though no call found a key, in a cache with no lifetimes.

**Cause.** `clear` dropped the puts that waited by making them expire. They were then stored and counted, and only the
sweep that the error had cut short would have removed them.

**Fix.** To store such a put is to erase its key, under the same pin, so no one sees or saves the entry. `empty` applies
those puts before it answers.

**Test.** `CacheLimitsTest.AClearThatIsCutOffLeavesNoTraceOfThePutsThatWaited`.

**Cost.** After a failed `clear`, `empty` may wait for the pool.

**Tried and failed.** Nothing.
