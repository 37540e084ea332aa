# New heap on two dead servers is lost

**Found by** an independent, model-run test of the core.

**How it showed.** Two servers of five fall silent, a heap is made before that is noticed, and they turn out to be dead.
Nothing was ever saved on them, and the open has not returned. Yet the new heap has lost shards for good, and status
says so.

**Cause**, with lines as in 0.3.0: a first member's span starts at zero, so src/coordinator/shard_review.cpp:102 finds a
gap in an empty shard.

**Fix.** None yet.

**Test.** `tests/known_bugs/new-heap-on-two-dead-servers-is-lost`, which is expected to fail.
