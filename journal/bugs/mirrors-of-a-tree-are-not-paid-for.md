# The mirrors of a tree's root were not paid for

**Found by** the program simulator: with the mix `ordered-map`, a full pool passed its limit by 76 KB.

**How it showed.** 63 KB of that was a journal, which may borrow the headroom, and 13 KB stayed. On real servers, one group that split the roots of 100 maps in a nearly full pool was accepted, and could not be saved before the timeout.

**Cause.** A root that is a leaf has blank mirrors. Its first split makes them four whole nodes, of 17 KB together. The group bought no credit for them, and left them out of the room for its journal.

**Fix.** A group pays for the growth of its members' mirrors, and counts them in its journal.

**Test.** `FullPool.RefusesSplitsOfTreesWhoseMirrorsHaveNoRoom`. A trial build of the simulator also filled the pool in every seed, and checked the limit every 5 ms, with no margin and without journals.
10 of 98 seeds passed the limit before the fix, and none of 120 after it.

**Tried and failed.** The first guess was that a loan had been kept. [That bug was real](loan-for-a-journal-is-kept-and-spent.md), but its fix left these seeds as they were.
Paying with a deposit before the commit, as frames do, changed nothing either: when the new nodes were refused, the heap settled its deposits, and spent the same credit again. So the group holds the credit until it has written.

**What remains.** The simulator's check counts journals, and its margin is 64 KiB, so a larger loan can still fail a seed.
