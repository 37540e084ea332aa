# A migration brings back what a clear has removed

**Found by** an independent, model-run test of the library under pressure.

**How it showed.** A `clear()` of owning values returned, and the new root kept 3 to 35 of about 400 entries.

**Cause,** from reading. Such a clear erases entry by entry, in a `WholeCall`, for which the migration did not wait. Its next erasure was refused, and it left the rest to a background task, which raced with the conversion.

**Fix.** [The migration drains the heap's own gate](../a-migration-uses-the-gate.md), so no clear is refused half way. It also waits for a clear that an outage has left to the background.

**Test.** `MigrationGateTest.WaitsForAClearOfOwners`. It fails without the fix, and the script held on the fixed build.

**Cost.** See that entry.
