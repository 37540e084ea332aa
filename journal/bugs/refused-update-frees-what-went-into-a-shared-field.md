# A refused update frees what went into a shared field

**Found by** an independent, model-run test of [an earlier fix](refused-update-frees-the-job-and-its-retry-stores-none.md).

**How it showed.** An update moves a `UniquePtr` or a `SharedPtr` into a `SharedField`, and throws `PoolFull`. The object is freed, and the retry stores null.

**Cause.** Only a field can take a shared claim back, and a `SharedPtr`'s move is not noted.

**Fix.** A `SharedPtr`'s move is noted too, and each pointer leaves a function that makes it hold a claim again.
A `UniquePtr` that comes back from a `SharedField` keeps the shared claim, since the undo cannot wait to learn whether the update added other owners.
It asks only if it later goes into a `UniqueField`, and throws `UsageError` if there are any.

A field's constructor and `exchange` took their pointer by value, and so freed its object if they threw. They now take it only once nothing can fail.

**Test.** `RefusedUpdateTest.APointerGetsItsObjectBackFromASharedField`, and those after it up to `AnExchangeThatIsRefusedLeavesItsArgument`.

**Cost.** Not timed. A `SharedPtr` now pays what a `UniquePtr` does: its caller's own lock for a move, and a call and a load for a destructor or an assignment.

**Tried and failed.** Nothing else was tried.
