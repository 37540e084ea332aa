# Failed reset cannot be repeated

**Found by** an independent, model-run test of the client library.

**How it showed.** UniquePtr::reset() on a remote chain throws Unavailable in an outage. The pointer is null all the
same, so neither a second reset() nor the destructor frees the chain, which stays until Heap::collect.

**Cause**, with lines as in 0.3.0: UniquePtr::reset (include/farheap/unique_ptr.hpp:46) releases its claim before
give_up(), and does not take it back.

**Fix.** The pointer lets go only once the claim has ended. `reset()` on a field that was not yet stored lost its claim
in the same way, and now leaves the free to the background.

**Test.** `PausedOwners.AResetThatFailsLosesNoOwner`.

**Cost.** None.

**Tried and failed.** Nothing.
