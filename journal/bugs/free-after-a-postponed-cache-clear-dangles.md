# Free after a postponed cache clear dangles

**Found by** an independent, model-run test of the core, with a record of calls.

**How it showed.** Objects are freed after a cache's `clear` that an outage has put off. After a crash, its entries' pointers dangle.

**Cause.** The clear is left to a background task (OpenCache::clear, src/containers/cache/cache_core.cpp). Heap::flush awaits such clears, but the barrier that Barrier::tick starts for held frees does not (Barrier::save_heap, barrier.cpp). So it releases the free ahead of the erasures. By reading, a postponed clear of a HashMap of owners is the same. The window is as long as the sweep, so it grows with the cache.

**Fix.** While a clear is unfinished, erasures that wait for a barrier go to a second list, which no barrier takes until the clear has ended. The clear's own frees do not.

**Test.** `InterruptedClear.AFreeIsSavedOnlyAfterAnEarlierClearThatWasPostponed`.

**Cost.** Such frees give their room back later.

**Tried and failed.** Nothing.
