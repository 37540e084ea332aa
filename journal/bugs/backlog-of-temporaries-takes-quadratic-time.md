# A backlog of temporaries takes quadratic time

**Found by** `UnusedCredit.OfTemporariesRefusesNoThreadOfTheirOwnHeap`, which ran out of its 600 s under ThreadSanitizer on a slow machine.

**How it showed.** It was no deadlock. With the whole pool on one core, the test passed after 583 s. In a profile of the program after 2 minutes, the barrier's pass was the largest part.

**Cause.** A dropped temporary is emptied and then saved. That takes no pass over the dirty objects if the container has a list of its dirty keys, but all such lists together may take only a 128th of the budget. By calculation that is about 550 of this test's temporaries. Each one beyond that had a pass of its own, over every dirty object of the whole backlog. [Pacing](unused-credit-gives-false-pool-full.md) lets each thread make five a second, so where four threads outran the emptying, the backlog grew, and made the emptying slower still.

**Options.**

| Option | Verdict |
|---|---|
| Pace harder | It moves the cliff, and makes `temporary()` wait longer in an outage. Not built. |
| Let small lists pass the limit | Their memory would have no bound. Not built. |
| Save no erasure for an object that was never saved | It would gain the most, but it changes how credit comes back. Not built. |
| Containers that wait for a pass share one | Chosen |

**Fix.** The barrier's task takes every waiting round for a single container, and makes one pass for them all. Up to 64 temporaries are emptied at a time, so they share one. Each caller gets only its own container's leftovers, and so waits for no guard in another.

**Test.** `SharedPassTest.SavesAllThatWaitAndAGuardHoldsUpOnlyItsOwn`. It fails with no sharing, with sharers left unsaved, and with leftovers given to all. The test that found it is unchanged, and took 196 s on that core. Each figure is one run under ThreadSanitizer, on a busy machine. What remains is mostly the 400,000 erasures, each sent to two servers.

**Cost.** A container's save may now wait for a pass that also copies the objects of containers that asked later.
