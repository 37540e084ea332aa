# Tasks that only prefetch stop all saving

**Found by** a model-run reading of the changes to upkeep. No release had it.

**How it showed.** On two cores, two threads of 64 tasks read remote keys for a second, and then only prefetched for three, with or without `yield()`.
A third thread's `flush()` of one object took all 3 s. With 0.4.0 it took at most 9 ms. Nothing was lost.

**Cause.** The background thread left the connections to the program's threads whenever those filled the roster. A prefetch attends the roster, to find a keeper's lane,
but only a thread that waits for a read goes on to do upkeep. So nobody ran the loop.

**Fix.** The background thread is relieved only while some thread has also taken a turn at the streams within 700 µs. The flush takes at most 8 ms.
Having a prefetch do upkeep would have mended only this caller, and a turn needs its thread to hold no lock.

**Test.** `StreamRolesTest.ThreadsThatAttendButDoNoUpkeepRelieveNobody`.
