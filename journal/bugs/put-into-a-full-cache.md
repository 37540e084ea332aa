# Put into a full cache

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** One put into a full `Cache` can fetch 16,000 entries.

A full cache, four times the budget, has had all of its entries read. containers.md says that "at most 1,024 in a row" go to the back
of the line. But one put applies up to 16 waiting puts, and each fetches and rewrites 1,024 entries, so it takes hundreds of misses' time.

**Cause.** kMostSparedInARow (src/containers/second_chance.cpp:35) bounds each drop, and not each call (pending_puts.cpp:49).
Shows every time. In the control no entry has been read.

**Fix.** None yet.

**Test.** `tests/known_bugs/put-into-a-full-cache`, which is expected to fail.
