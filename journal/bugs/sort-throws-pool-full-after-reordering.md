# A sort threw `PoolFull` after it had reordered

**Found by** a model-run reading of the sort.

**How it showed.** The pool filled just after a sort of strings had saved its copy. The sort threw `PoolFull`, and left the elements in
another order. The docs say that it then changes nothing.

**Cause.** Elements that vary in size can need more room halfway through the merge than at either end. The undo copy is the sorted runs,
so writing it back does not restore the old order.

**Fix.** The sort goes on as an undo does in a full pool. It erases the elements, which the armed copy has, and merges again into the room
that they had. So it throws `PoolFull` only before it has changed anything.

**Test.** `SortInFillingPoolTest.*`.

**Cost.** In that case the last merge runs twice, and readers wait until the sort ends.

**Tried and failed.** Nothing.
