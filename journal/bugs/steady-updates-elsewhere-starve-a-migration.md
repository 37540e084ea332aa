# Steady updates elsewhere starve a migration

**Found by** an independent, model-run test of the fixes for 0.8.

**How it showed.** Updates of another root began every 20 ms, and each took 900 ms. A migration took 17 to 20 s, or threw a false `Unavailable`. No release had this.

**Cause.** A migration [needs an instant with nobody inside the gate](../a-migration-uses-the-gate.md). It waited 50 ms for one, and then let the others in, so each try found new callers there.

**Fix.** Once the slow callers have all left, the next try waits twice as long as they took, up to 10 s. Only doubling the 50 ms took 5.3 s in the script. Beside one long sort it stays at 50 ms.

**Test.** `MigrationGateTest.GetsItsTurnAmongSlowUpdatesThatOverlap`.

**Cost.** New writes can then wait for about twice as long as those updates take.
