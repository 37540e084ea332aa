# A put that waited for room slips past a migration

**Found by** an independent, model-run test of the library under pressure.

**How it showed.** With one server paused and a dirty budget, 20 puts of a loop succeeded on the frozen root, and were gone.

**Cause,** from reading. An object in the reserve for misses must move before it is written. `move_or_let_go` waits for that room with no pin, and so outside the gate. `overwrite` had checked only before.

**Fix.** `move_or_let_go` checks once it has the pin again, for all its callers.

**Test.** `MigrationGateTest.APutThatHasWaitedForRoomChecksAgain`. It fails without the fix, and the script held on the fixed build.

**Cost.** One comparison, after a wait.
