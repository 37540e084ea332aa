# A fork's child hung as an inherited write guard ended

**Found by** `ForkTest.GuardsThatWereHeldAcrossItStillReadAndCanBeReleased`, which failed once under ThreadSanitizer on a busy machine. It then hung three times in about 500 runs.

**How it showed.** The child spun for ever in `Arena::charge`.

**Cause.** The guard's end queued its object for saving. That takes the arena's lock, which a thread of the parent had held at the fork.

**Fix.** In a child, a guard's end queues and saves nothing. Giving back a guard's lent memory already took no lock there.

**Test.** `ForkTest.TheEndOfAnInheritedWriteGuardQueuesNothingForSaving`, which fails without the fix.

**Cost.** One comparison when a clean object becomes dirty. It was not timed.

**Wrong guess.** That the sanitizer's own runtime had deadlocked across the fork. A debugger showed our lock.
