# New heap on two dead servers is lost

**Found by** an independent, model-run test of the core.

**How it showed.** Two servers of five fall silent, a heap is made before that is noticed, and they turn out to be dead.
Nothing was ever saved on them, and the open has not returned. Yet the new heap has lost shards for good, and status
says so.

**Cause**, with lines as in 0.3.0: a first member's span starts at zero, so src/coordinator/repair/shard_review.cpp:102 finds a
gap in an empty shard.

**Fix.** The fix of whole-ousted-copy-is-not-used cured it: an epoch in which nothing can have been saved needs no copy.

**Test.** `LastCopy.OfAHeapThatItsServersNeverSawIsEmpty`.

**Cost.** None.

**Tried and failed.** Nothing.
