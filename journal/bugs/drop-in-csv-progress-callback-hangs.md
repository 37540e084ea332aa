# Drop in CSV progress callback hangs

**Found by** an independent, model-run test of the library's calls.

**How it showed.** `drop_rows_before` in a load's progress callback never returned.

**Cause.** It waited for the frame's turn, which its own load held.

**Fix.** `FrameState::Turn` knows its holder, and throws `UsageError` for a drop or an append by the same caller.

**Test.** `OneStateTest.ALoadsCallbackCannotChangeItsFrame`.

**Cost.** Two stores for each append. Not measured.

**Tried and failed.** Nothing.
