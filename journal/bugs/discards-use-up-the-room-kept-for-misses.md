# Discards use up the room kept for misses

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** One server of two dies, and discards fill the budget. Misses on 30 KB values then throw `Unavailable`, or crawl.

**Cause.** Each discard is a tiny dirty entry, so the index grows. IndexFitter takes that memory until no room at all is left, and past the budget if an insert needs it. It heeds neither the reserve of misses nor their margin (Log::reserve_bytes), and nothing can be evicted to make up for it.

**Fix, which is not enough.** The index takes memory in the background only while that leaves the reserve of misses whole. Writers stop at a higher mark, so they wait before the table fills. An insert that finds no slot at all still grows it.

**Still open.** The closing check of 0.6.0 ran the script on a busy machine, and it showed in three runs of three, with a `get_many` of 21 to 23 s. Its control took 1.9 s.
By reading, the table does fill, and that last insert takes the misses' room. To make it wait was not tried.

**Test.** `IndexFitterTest.GrowthLeavesMissesTheirReserve` shows the partial fix. `tests/known_bugs/discards-use-up-the-room-kept-for-misses` is expected to fail.

**Cost.** None known. Not measured.

**Tried and failed.** Nothing.
