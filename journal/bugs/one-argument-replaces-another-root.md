# One argument replaces another root

**Found by** the model that [refused one root over another](../handles.md).

**How it showed.** In `promote(heap.root<Log>("live"), heap.root<Log>("staged"))`, `live = std::move(staged)` moved no data and threw nothing.

**Cause.** The result of `root()` may replace another root's handle until its expression ends, and the whole call ran within that.

**Fix.** Each such result knows the function that made it. If the target is a result of the same function, and its expression has not ended either, the assignment throws.
Over a handle that had a name before, such an argument still only changes the handle, as `live = heap.root<Log>("staged")` does.

**Test.** `HandlesTest.OneArgumentCannotTakeAnothersPlace`.

**Cost.** A function that passes a new handle to itself, and there points it at another root, is refused too, as an independent, model-run test showed (`HandlesTest.KnownBugARecursiveFunctionCannotChangeItsHandle`).
A frame's address would tell the two calls apart, but not once one is inlined. The fix stays, since the old bug was silent.

**Tried and failed.** Nothing.
