# A query beside a slow exit throws `Unavailable`

**Open.** Found by the program simulator, whose model then [excused every timeout in an exit](../strict-checkers.md#restored).

**How it shows.** After an exit's last flush, a destructor runs for longer than a heap's timeout of 300 ms. Two other threads run `count_distinct`. One waits for the process to end, and the other throws `Unavailable`, and blames the pool. Nothing is lost.

**Cause.** The first temporary of an opening reserves IDs. `Catalog::reserve_ids` takes their lock, and then waits at the exit's gate. The wait for that lock has the timeout.

**Why it stays open.** Entering the gate before the lock should end it. That puts a wait for the pool inside the gate for every query, beside handovers and closes, and it was traced too late to test that.

**Test.** `tests/known_bugs/query-beside-a-slow-exit-is-unavailable`.
