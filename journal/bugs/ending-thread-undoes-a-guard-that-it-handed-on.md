# An ending thread undoes a guard that it handed on

**Found by** an independent, model-run test of [guards that travel](../travelling-guards.md).

**How it showed.** A thread handed on a write guard and ended. One of its `thread_local` destructors called `flush()`, which undid the
guard's change at once. Other threads did the same if those destructors took over a second.

**Cause.** `exit` and a thread's end both run those destructors, and the thread was taken to be in `exit` until they were over.

**Fix.** A thread that ends with guards adds an exit handler, which as the newest runs first. Nothing is revoked until it has run.
A thread's end removes it. The first thread needs none, since only `exit` ends its objects early.

**Test.** `StrayGuardTest.IsNotUndoneByItsHoldersLastDestructors`.

**Cost.** If another thread than the first calls `exit` under a guard, its own late `thread_local` destructors cannot have that object, and their calls throw.
