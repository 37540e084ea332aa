# Free after a postponed cache clear dangles

**Found by** an independent, model-run test of the core, with a record of calls.

**How it showed.** Objects are freed after a cache's `clear` that an outage has put off. After a crash, its entries' pointers dangle.

**Cause,** from reading. The clear is left to a background task (OpenCache::clear, src/containers/cache_core.cpp). Heap::flush awaits such clears, but the barrier that Barrier::tick starts for held frees does not (Barrier::save_heap, barrier.cpp). So it releases the free ahead of the erasures. By reading, a postponed clear of a HashMap of owners is the same. The window is as long as the sweep, so it grows with the cache.

**Fix.** None yet. One to try: Let no barrier release held erasures, or finish plain_writes_, while an earlier clear is unfinished.

**Test.** `tests/known_bugs/free-after-a-postponed-cache-clear-dangles`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
