# A deposed leader ended servers that had moved

**Found by** an independent, model-run test of the coordinators.

**How it showed.** While a leader was paused, servers with disks restarted at new addresses. It woke, took each for a copied disk, and ended them all.

**Cause.** It trusted its records for any server whose roll it had heard of, though it had not checked them against that roll.

**Fix.** Until the catalog has been checked, it judges only servers whose roll is no newer than the one that it stored itself.

**Test.** `Hazard.AServerThatMovedIsNotTakenForACopyByADeposedLeader`.

**Cost.** None.

**Tried and failed.** Nothing.
