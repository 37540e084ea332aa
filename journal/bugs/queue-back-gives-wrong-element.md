# `back()` gave an element that was never last

**Found by** an independent, model-run test of the containers.

**How it showed.** While another thread pushed and popped at the front, `back()` gave the last but one, or threw.

**Cause.** It was `(*this)[size() - 1]`, which reads the front twice.

**Fix.** It counts from the back. Reads of `front()`, `back()` and a queue's `at()` find their element again once its
chunk is pinned.

**Test.** `SequenceRaceTest.TheBackStaysPutWhileTheFrontMoves`.

**Cost.** None.

**Tried and failed.** Nothing.
