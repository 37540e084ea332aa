# Discards use up the room kept for misses

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** One server of two dies, and discards fill the budget. Misses on 30 KB values then throw `Unavailable`, or crawl.

**Cause,** from reading. Each discard is a tiny dirty entry, so the index grows. IndexFitter takes that memory until no room at all is left (src/runtime/memory/index_fitter.cpp:85), and past the budget if an insert needs it (:93). It heeds neither the reserve of misses nor their margin (Log::reserve_bytes), and nothing can be evicted to make up for it.

**Fix.** None yet. One to try: Let the index grow only from ordinary room, and make the insert wait.

**Test.** `tests/known_bugs/discards-use-up-the-room-kept-for-misses`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
