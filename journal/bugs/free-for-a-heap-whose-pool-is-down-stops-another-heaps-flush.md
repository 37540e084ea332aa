# A free that waited for one pool stopped the flushes of a heap in another

**Found by** an independent, model-run test of the library.

**How it showed.** A value in a paused pool was erased. Flushes of its object's heap then threw `Unavailable`, and interval flushes saved nothing.

**Cause.** The free waited for a flush of the value's heap in the one line of frees, which every flush awaits.

**Fix.** Such frees wait in a line of their own. Whoever awaits frees starts a flush first, and stops waiting for that line once its oldest is a quarter of the timeout old.

**Test.** `OwnersInTwoPools.AFreeThatAwaitsThePausedOneStopsNoFlushOrCloseOfTheOther`, in `tests/faults/owners_in_two_pools_test.cpp`.

**Cost.** A close after that time leaves the objects to `Heap::collect`.

**Tried and failed.** Nothing.
