# A migration beside a sort loses elements

**Found by** an independent, model-run test of the library under pressure.

**How it showed.** About one migration in 500 copied a vector that a `rearrange` had half moved. No fault was needed.

**Cause,** from reading. The migration had a wait of its own, which knew of open changes and write pins. Between its writes a rearrangement holds only a `WholeCall`.

**Fix.** [The migration drains the heap's own gate](../a-migration-uses-the-gate.md), which waits for whole calls. A rearrangement that begins later is refused before it disturbs any loop.

**Test.** `MigrationGateTest.WaitsForARearrangement`. It fails without the fix, and the script held on the fixed build.

**Cost.** See that entry.
