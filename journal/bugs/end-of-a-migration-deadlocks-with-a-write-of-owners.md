# The end of a migration deadlocks with a write of owners

**Found by** the program simulator, with `--migrations`, in one seed of several thousand.

**How it showed.** With no fault, a migration of owning values, a put and a flush all stood still for the heap's timeout. The flush then threw `Unavailable`.

**Cause.** A debugger showed the migration in `CarriedClaims::settle_list`, whose scan flushes, under the list's mutex. From reading, a write of owning fields takes that mutex under its write pin, for which the flush waits.

**Fix.** Writers take a second mutex, whose holder never waits. They could already use the list while it was settled, if they had taken its handle just before.

**Test.** `MigrationGateTest.HoldsUpNoWriteWhileItSettlesWhatWasCarriedOver`, which hangs without the fix.

**Cost.** None.
