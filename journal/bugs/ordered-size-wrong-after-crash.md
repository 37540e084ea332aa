# Ordered size wrong after crash

**Found by** an independent, model-run test of groups and the ordered map.

**How it showed.** A flush runs while a writer is off its core at the end of an insertion or erasure, and the process
then crashes. size() is then off by one for good: the count passes for exact, so nothing recounts it.

**Cause**, with lines as in 0.3.0: the Checkpoint::Change ends before the leaf's pin does
(src/containers/tree/tree.cpp:197, 212, 248 against :83), so the flush saves the new count and erases the mark while the
leaf is not yet dirty.

**Fix.** None yet.

**Test.** `tests/known_bugs/ordered-size-wrong-after-crash`, which is expected to fail.
