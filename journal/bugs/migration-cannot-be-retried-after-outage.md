# A migration could not be repeated after an outage

**Found by** an independent, model-run test of the client library. 0.3.0 has it too.

**How it showed.** After a migration threw `Unavailable`, every retry threw `UsageError`. The heap went on accepting copies of owning
fields, and one dangled after a clean restart.

**Cause.** Ending a migration needs the pool. If that threw, the heap took itself to be migrating for good, with the failed
attempt's list.

**Fix.** A migration always ends. Its list stays in force only against double frees, and the next migration settles it first.

**Test.** `MigrationOutage.EndsTheMigrationSoThatItCanBeRepeated`.

**Cost.** The objects that the failed attempt had carried are in doubt, so only `Heap::collect` frees them.

**Tried and failed.** Nothing.
