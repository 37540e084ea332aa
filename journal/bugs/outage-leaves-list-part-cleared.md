# An outage left a list part cleared

**Found by** a model-run reading of the containers.

**How it showed.** With the servers paused, `List::clear()` erased the resident elements at the front and threw `Unavailable`.

**Cause.** It popped the elements one at a time, and each pop can need the pool.

**Fix.** It cuts all the nodes out of the ring with one write, after which it cannot throw. It then erases them and ends their claims,
and leaves to the background what the pool holds up. Meanwhile a node is known by its ID to have been cleared.

**Test.** `CutOffChange.AListIsClearedWholeAndFreedLater`.

**Cost.** Nodes beyond a lost one stay allocated until an opening finds the pool whole. If they own objects, the next flush says so.
