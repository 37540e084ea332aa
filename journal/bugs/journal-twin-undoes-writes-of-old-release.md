# A journal's twin undid writes of 0.3.0

**Found by** an independent, model-run test of the mirrors and twins. The twins caused it.

**How it showed.** A program crashed in a group, and a shard was lost. 0.3.0 then overwrote the group's keys. The next newer opening
redid the journal over 67 of 331 flushed writes.

**Cause.** 0.3.0 knows nothing of twins, so it saw no journal and erased none.

**Fix.** A heap becomes format 4 before its first journal, and 0.3.0 refuses it.

**Test.** `GroupCrashTest.OnlyAHeapThatHasUsedAGroupKeepsOlderLibrariesOut`.

**Cost.** A heap that has used a group, as an `OrderedMap`'s split does, cannot go back to 0.3.0.

**Tried and failed.** Nothing.
