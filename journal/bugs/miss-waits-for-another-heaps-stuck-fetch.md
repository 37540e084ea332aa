# A miss waited for another heap's stuck fetch

**Found by** an independent, model-run test of failovers.

**How it showed.** One of a process's two pools is paused with prefetches waiting. About one miss in 250,000 in the sound pool takes up to 30 s, or throws. `SharedRuntime.AHeapWhosePoolIsDownLeavesFetchesForTheOthers` failed about one run in 130.

**Cause.** `Fetcher::await` joined whatever fetch `Index::peek` found, and that compares only 23 bits of the hash.

**Fix.** It compares the space and the key before it joins. The other callers of `peek` use it only as a hint.

**Test.** `SharedRuntime.AMissDoesNotJoinAStuckFetchWhoseHashLooksAlike` searches for such a key.

**Cost.** A miss that joins a fetch locks one bucket of the index. That was not measured by itself.

**Tried and failed.** Nothing.
