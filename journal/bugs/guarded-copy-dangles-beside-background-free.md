# A guarded copy dangles beside a background free

**Found by** an independent, model-run test of the fixes to owning fields.

**How it showed.** A copy of an owning field that is assigned through a guard, just after its entry was erased, can be
saved dangling.

**Cause.** A free asked for extra owners, and then waited for its object to be fetched. The copy meanwhile found the object, and
added its owner too late.

**Fix.** A free's last look for extra owners also notes that it has begun, under the same lock, and no owner is added after that.
The copy adds its owner first, and then looks for the object. So it either keeps the object or becomes null. Shared objects use
the same note, in place of one of their own.

**Test.** `LentClaimsTest.AGuardedCopyOfAnObjectThatIsBeingFreedBecomesNull`.

**Cost.** Each free of a unique object takes a spin lock twice.
