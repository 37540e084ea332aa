# Ordered erase waits for pool

**Found by** an independent, model-run test of groups and the ordered map.

**How it showed.** With the pool paused, a plain erase() in a resident leaf, which it does not empty, blocks for the
whole timeout and then returns as usual. So does each later one that would merge.

**Cause**, with lines as in 0.3.0: the optional merge (src/containers/tree/tree.cpp:93, 231-241) is a group, which waits
for the room for groups (src/runtime/groups/commit.cpp:27-31), and its Unavailable is swallowed.

**Fix.** A merge of a leaf that is not empty is skipped if the room for groups is full, or if it would leave an inner
node with one child. No merge waits for credit any more.

**Test.** `Waits.AnErasureInALocalLeafSkipsAMergeThatWouldWait`.

**Cost.** Leaves that shrink in an outage stay small until they shrink further.

**Tried and failed.** Nothing.
