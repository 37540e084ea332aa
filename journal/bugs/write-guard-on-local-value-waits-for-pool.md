# Write guard on local value waits for pool

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** 10 MiB in a budget of 32: the guard and a reader wait 1.9 s, and the guard throws.

**Cause,** from reading. The guard's copy for an exit may take only a quarter of the budget, and beyond that the value is sent to the pool under the object's lock (src/runtime/heap/space_undo.cpp:39-57).

**Fix.** In part. The copy of an unsaved value takes any room. That [once made other calls fail](exit-under-guard-with-no-room-loses-put.md), so an allocation that needs the room now sends the copy to the pool.

**Test.** `WaitingWrite.ThatCopiesALargeValueTakesFreeRoomUntilAnotherNeedsIt`. `tests/known_bugs/write-guard-on-local-value-waits-for-pool` now has 17 MiB, and is still expected to fail.

**Cost.** Such a copy may evict saved objects.

**Tried and failed.** Nothing more. With no room here and no pool, the guard must wait, throw, pass the budget, or let an exit lose the earlier write.
