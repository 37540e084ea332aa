# Swap with a temporary loses flushed writes

**Found by** an independent, model-run test of the client library.

**How it showed.** After `std::swap(root, fresh)` or `root = std::move(fresh)`, a flush succeeded, and the next run had only the old entries.

**Cause.** Both changed only the handle, which then named the temporary.

**Fix.** [The swap does not compile](../handles.md), and the assignment throws `UsageError`.

**Test.** `Refused.SWAPPED_MAPS` and `HandlesTest.ATemporaryCannotTakeARootsPlace`.

**Cost.** Two temporaries swap through `std::exchange`.

**Tried and failed.** Nothing.
