# A pipeline's update at the end of a migration is lost

**Found by** an independent, model-run test of the core.

**How it showed.** Updates came back `kVisited`, and the new root lacked them, in 31 and 36 of 40 migrations. No fault was needed.

**Cause,** from reading. `Errands::run` had its own copy of the check, which refused a frozen map but not one that was ending. The old map goes from one to the other when the migration commits, so the rest of that turn ran on it.

**Fix.** Unless the space takes writes, the visit goes back to its sender, whose ordinary call says why. The case for putting it off is gone.

**Test.** `MigrationGateTest.NoVisitUpdatesARootThatHasEnded`. It fails without the fix, and the script held on the fixed build.

**Cost.** None.
