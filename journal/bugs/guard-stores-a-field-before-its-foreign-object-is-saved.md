# A guard stored a field before its object in another heap was saved

**Found by** an independent, model-run test of the library.

**How it showed.** The object's pool was out of reach. The guard ended, the value's heap was flushed, and after a kill the field dangled.

**Cause.** The end of a guard cannot throw, so it dropped the `Unavailable`.

**Fix.** `reset` and `exchange` wait for the object's heap first, and can throw. For `=`, the end of the guard waits out the outage.

**Test.** `OwnersInTwoPools.AGuardStoresNoObjectThatThePausedOneHasYetToSave`, in `tests/faults/owners_in_two_pools_test.cpp`.

**Cost.** That wait has no limit, and the guard is held meanwhile.

**Tried and failed.** Nothing.
