# Ordered size wrong after crash

**Found by** an independent, model-run test of groups and the ordered map.

**How it showed.** A flush runs while a writer is off its core at the end of an insertion or erasure, and the process
then crashes. size() is then off by one for good: the count passes for exact, so nothing recounts it.

**Cause**, with lines as in 0.3.0: the Checkpoint::Change ends before the leaf's pin does
(src/containers/tree/tree.cpp:197, 212, 248 against :83), so the flush saves the new count and erases the mark while the
leaf is not yet dirty.

**Fix.** A change of the count now ends after the leaf's pin does, in plain calls and in groups. So the leaf is dirty by
the time that a flush can take a checkpoint.

**Test.** `OrderedMapRaceTest.SizeIsExactAfterACrashThatFollowsAFlushBesideAWrite`.

**Cost.** None.

**Tried and failed.** Nothing.
