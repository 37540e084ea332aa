# An outage at a migration's end leaves the old object writable

**Found by** an independent, model-run test of the library under pressure.

**How it showed.** After an outage in the last round trip of an object's migration, updates through the old `Ptr` succeeded for good, and never reached the root.

**Cause,** from reading. `finish_migration` swallowed the error and so skipped the free, and its caller then thawed the object.

**Fix.** The object thaws only once it is freed. If that fails, a background task repeats it until the pool is back.

**Test.** `MigrationGateTest.AnOldObjectTakesNoWritesUntilItIsFreed`. It fails without the fix, and the script held on the fixed build.

**Cost.** Until then, the heap's other objects are written by the slower path that looks for frozen keys.
